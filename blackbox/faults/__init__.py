"""The lanes of random faults, which run side by side."""
