"""Incremental PCA: exact for few features, and by a basis or a sketch for many."""
