"""The black-box check of every promise. See README.md."""
