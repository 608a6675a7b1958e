"""The simulation's arrays, and the parts of them that ranks send."""
