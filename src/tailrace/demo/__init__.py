"""`tailrace demo`: a small plasma turbulence code, a local cluster, and five analyses between them."""
