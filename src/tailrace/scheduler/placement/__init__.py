"""Which worker serves which rank, and how many steps their memory has room for."""
