"""Statistics of samples in no order: the kernels behind `graph.ir.samples`."""
