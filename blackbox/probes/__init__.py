"""Lanes that try what the manual says is refused or safe, and record the outcome for judge/probes.py."""
