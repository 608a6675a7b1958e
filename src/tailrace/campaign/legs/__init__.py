"""Building a job again when its ranks redistribute their blocks, without tracing any analyst's code again."""
