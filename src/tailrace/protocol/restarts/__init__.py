"""Whether an earlier state serves an analysis. The scheduler and the helper processes both ask that."""
