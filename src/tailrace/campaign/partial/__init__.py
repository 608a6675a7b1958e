"""States of which only some chunks are carried, since the analysis needs no others."""
