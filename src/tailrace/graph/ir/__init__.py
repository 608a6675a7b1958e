"""The intermediate representation: what a virtual array is at one step, and the tasks that compute it."""
