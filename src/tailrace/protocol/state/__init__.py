"""What outlives a step: the states of a campaign, captures, and stored formats."""
