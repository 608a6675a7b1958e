"""Statistics of samples in no order: the elements of a field, or particles."""
