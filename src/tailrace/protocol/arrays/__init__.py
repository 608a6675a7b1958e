"""The simulation's arrays, and their boxes, labels and summaries."""
