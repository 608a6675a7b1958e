"""What keeps the modules that workers import as they were when their job began."""
