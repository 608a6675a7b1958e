"""What a process asks of its host: memory, limits and addresses."""
