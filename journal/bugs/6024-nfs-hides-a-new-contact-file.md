# 6024: NFS hides a new contact file

State: open. Harm: promise. Found by a model that tested 0.7.0.

## How it showed

With NFS's cache imitated, a process that had looked too early missed the file for up to a minute.

## Cause

The client of NFS remembers a failed look-up until the folder's attributes are read again.

## Test

An expected failure in `tests/known`.
