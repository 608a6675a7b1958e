"""Tells whether a recipe's analysis is still the one that made an earlier state.

`definitions` digests each call as the recipe makes it, and `inputs` digests all that the recipe was given.
`recognition` holds the rule: a definition has changed only if both of those digests have.
"""
