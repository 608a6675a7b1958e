"""From expressions to each partition's tasks, and to the contract."""
