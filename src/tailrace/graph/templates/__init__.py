"""The graph of one step as templates: many tasks and regions at once, in NumPy arrays."""
