# 131: Removing the contact file does not empty the cluster

State: fixed. Harm: promise. Found by the core tester.

## How it showed

The file was removed, and a new scheduler was started. The running workers took its token and brought their jobs, an old "stop" included.

## Cause

Nothing named a cluster, so a worker could not tell a new one from a restarted scheduler.

## Fix

The file has the cluster's id. A scheduler that finds no file dismisses the workers of another cluster, which then join it empty. At first a worker did that on reading another id, which caused [1085](1085-old-contact-file-wipes-workers.md), 1086 and 1087. One that was given `tcp://` reads no file, and brought its jobs until [1144](1144-workers-with-an-address-keep-their-jobs.md) was fixed. See [110](110-slow-clock-scheduler.md).

## Test

`test_without_its_contact_file_the_cluster_starts_empty_and_a_client_follows_it` in `tests/cluster/test_succession.py`. The case passes.

## Cost

Deleting the file to get a new token now also ends the jobs. A restart with another `TAILRACE_TOKEN` keeps them.

## What did not work

Going by the token was not built. It stays the same under `TAILRACE_TOKEN`, and changes within one cluster after a `chmod`.
