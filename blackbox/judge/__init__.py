"""The rules that a record must keep."""
