"""The live view: a monitor that follows every analysis, and a web page and metrics on top of it."""
