customers: {t: cus_t, big: cus_big}
meters:
  - {event_name: gpu_seconds, amount: sizes_us.gpu, unit: 1s}
  - {event_name: ktok, amount: values.tokens, unit: 1000, decimals: 0}
