# Flags of `plimsoll certs serve`.
# The directory that `plimsoll certs signer` filled:
tls-dir: /etc/plimsoll/tls/signer
state-dir: /var/lib/plimsoll/signer
listen: 0.0.0.0:7410
# metrics-listen: 0.0.0.0:7411
