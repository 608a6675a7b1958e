# 6024: NFS hides a new contact file

State: fixed. Harm: promise. Found by a model that tested 0.7.0.

## How it showed

With NFS's cache imitated, a process that had looked too early missed the file for up to a minute.

## Cause

The client of NFS remembers a failed look-up until the folder's attributes are read again.

## Fix

After a miss, `contact.has_appeared` opens the nearest folder that exists, which makes NFS read its attributes, and looks again. The mount option `nocto` would defeat that.

## Test

`tests/unit/net/test_cached_lookups.py`. The cache is imitated after nfs(5), and no real NFS was tried.
