"""Reading captures from the workers, and saving them."""
