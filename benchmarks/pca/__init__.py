"""The accuracy of the PCA methods, and their cost beside other libraries."""
