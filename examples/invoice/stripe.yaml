customers:
  acme: cus_example
meters:
  - event_name: h100_hours
    amount: sizes_us.gpu
    where: {gpu_type: h100}
    unit: 1h
  - event_name: a100_hours
    amount: sizes_us.gpu
    where: {gpu_type: a100}
    unit: 1h
