"""The rules for all events in docs/reference/billing-rules.md, stated again from that page.

They look at one name's whole history at once, and carry nothing over from one window to the next."""
