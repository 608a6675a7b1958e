"""The numbers of the stored formats, and what differs between them. No other package looks at such a number.

A reader here gives today's types. What an older format did not store comes back empty, so the rest of
Tailrace asks only what a state or a row lacks.
"""
