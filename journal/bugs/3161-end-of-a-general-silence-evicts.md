# 3161: the end of a general silence evicted a healthy worker

State: fixed. Harm: promise.

If every link between the workers stalled for 2.5 s, nobody was evicted meanwhile, since no single fault explains that. But the links come back one by one.
A worker that heard one peer again reported the others as silent for 2.5 s, and the scheduler took that for a cut.

A rule for this existed: after a gap in all echoes has ended for one peer, the others get a second to follow. It looked at echoes, though, and a peer counts as heard by any message.
Its test passed by the luck of its timing, and failed once another change had added a heartbeat. Started at eleven different moments, it failed at seven before that change, and at nine after it.

The rule now looks at the same silences that the report does. All eleven pass, and the test keeps four of them.
