customers: {t: cus_t, big: cus_big, half: cus_half, lost: cus_lost, owed: cus_owed, wait: cus_wait}
meters:
  - {event_name: gpu_seconds, amount: sizes_us.gpu, unit: 1s}
  - {event_name: ktok, amount: values.tokens, unit: 1000, decimals: 0}
  - {event_name: images, amount: values.images, unit: 1}
