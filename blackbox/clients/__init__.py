"""The clients, which record what they send and get back."""
