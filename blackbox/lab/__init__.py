"""The machines, processes and network of a run."""
