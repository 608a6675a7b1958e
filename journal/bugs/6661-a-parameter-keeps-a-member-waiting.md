# 6661: A parameter that is not UTF-8 keeps a member waiting for ever

State: fixed. Harm: stops. Found by the scans tester.

## How it showed

A member with the parameter `"\udc80"` never got a place, and the status did not list it. In the C locale, any text beyond ASCII in `TAILRACE_PARAMETERS` comes in that form.

## Cause

The text could not be written as JSON, which ended the task that asks for a place.

## Fix

Parameters are read as a simulation's name is: bytes are taken as UTF-8, and what is not is refused when the bridge is made.
