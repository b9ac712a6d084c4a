"""The Stripe account and the webhook's secret, as the lab sets them up and the judge expects them."""

import base64
import zlib

from blackbox.records import Record

WEBHOOK_KEY = b"a key that only this check uses!"
WEBHOOK_SECRET = "whsec_" + base64.b64encode(WEBHOOK_KEY).decode()
STRIPE_KEY = "sk_live_standin0secret"  # the one that the fake accepts
CUSTOMERS = [f"cus_{i}" for i in range(500)]
METERS: list[Record] = [
    {"event_name": "seconds", "amount": "running_us", "unit": "1s"},
    {"event_name": "h100_seconds", "amount": "sizes_us.gpu", "where": {"gpu_type": "h100"}, "unit": "1s"},
    {"event_name": "tokens", "amount": "values.tokens", "unit": 1},
]


def customer(tenant: str) -> str:
    return CUSTOMERS[zlib.crc32(tenant.encode()) % len(CUSTOMERS)]


def millionths(line: Record) -> dict[str, int]:
    """What a bill's line adds to each meter, in millionths of the meter's unit."""
    is_h100 = line["dimensions"].get("gpu_type") == "h100"
    return {
        "seconds": int(line["running_us"]),
        "h100_seconds": int(line["sizes_us"].get("gpu", 0)) if is_h100 else 0,
        "tokens": int(line["values"].get("tokens", 0)) * 10**6,
    }
