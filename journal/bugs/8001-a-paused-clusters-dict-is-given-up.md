# 8001: A paused cluster's dict is given up for a new cluster without a job

State: fixed. Harm: lost. Found by a model that reviewed the journal of 0.8.0.

It is [7540](7540-paused-workers-are-given-up-for-a-new-cluster.md) with a dict: the job and its unread results were gone. That account has the cause, the fix and the cost.
The simulated test there uses a dict.
