# 6027: The dashboard goes blank when zoomed on a moving window, and has wrong labels

State: open. Harm: promise. Found by a model that tested 0.7.0.

## How it showed

A zoomed curve goes blank on a moving window, and a table of particles wraps under the wrong headings. The page also shows a contract of "101%", particles as "cells", and "recorded now" while paused.

## Cause

They are not traced.

## Test

It has no expected failure yet.
