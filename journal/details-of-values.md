# The details of a value count for a state

A state goes on only if the digest of its definition is the same. For speed and for steadiness across versions, the digest has a short form for each common kind of value: an array is its shape, type and bytes, and a class is what its author wrote. Each short form left something out that the workers do get, and that a function can use ([5261](bugs/5261-edit-of-a-decorated-call-is-missed.md), [5262](bugs/5262-edit-of-a-quantitys-unit-is-missed.md), [5267](bugs/5267-edits-that-no-digest-holds.md)).

`campaign/identity/details.py` now lists the rest of each kind. A detail enters the digest only if it is not empty, so most digests are what they were. The ways of formats 2 to 4 leave all details out, and so still know their states.

An edit to a detail that is made together with the upgrade is not noticed, since the earlier state holds no trace of it.

## What was weighed

Digesting the pickle that the workers get would leave nothing out. But it has line numbers, addresses and caches, so a comment or an upgrade of a library would reset every state. [5268](bugs/5268-comment-resets-a-vectorized-state.md) is what that does to a single kind.
