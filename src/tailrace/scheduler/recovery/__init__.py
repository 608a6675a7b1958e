"""Working out from the workers' reports which placement a new epoch may build on."""
