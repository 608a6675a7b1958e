"""From named virtual arrays to a job: its pipelines, each partition's program, and the contract."""
