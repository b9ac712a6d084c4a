customers: {t: cus_t, big: cus_big, wait: cus_wait}
meters:
  - {event_name: ktok, amount: values.tokens, unit: 1000, decimals: 0}
  - {event_name: images, amount: values.images, unit: 1}
