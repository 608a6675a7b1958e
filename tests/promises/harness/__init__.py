"""What the checks are built from: clusters, networks, faults, simulations and their records."""
