"""Starting executors and helper processes, and giving them their inputs."""
