"""The intermediate representation: what a virtual array is at one step."""
