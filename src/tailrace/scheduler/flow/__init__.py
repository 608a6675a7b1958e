"""Flow control: which steps are offered to which analyses, and which are admitted."""
