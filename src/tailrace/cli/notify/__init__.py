"""`--notify`, which `tailrace submit` and `tailrace watch` share."""
