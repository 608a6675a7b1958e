"""A second mix of jobs, on fields as plasma codes hold them."""
