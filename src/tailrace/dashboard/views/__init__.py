"""What the page is sent: snapshots, plots and figures."""
