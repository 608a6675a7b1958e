"""What `Client.status` returns: a survey of the workers, and a diagnosis of what is slow."""
