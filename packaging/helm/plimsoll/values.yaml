# docs/operating/kubernetes.md explains the chart, and values.schema.json checks these values.
#
# Each component (store, agent, biller, archiver, deliver, signer, console) also takes `env`, `envFrom`, `volumes`,
# `volumeMounts`, `nodeSelector`, `affinity`, `tolerations`, `priorityClassName`, `podLabels` and `podAnnotations`.
# A component's `settings` are further flags of its command, as in a --config file. Write sizes and durations as text.

image:
  repository: "" # required: where you pushed the output of packaging/build-image.sh
  tag: "" # by default, the chart's appVersion
  pullPolicy: IfNotPresent
  pullSecrets: []

# The name and the window are fixed when the cell is made.
cell:
  name: "" # by default, the release's name
  window: 1h

# This is part of each replica's address, as are the namespace, the release's name and store.port. None can change later.
clusterDomain: cluster.local

certificates:
  # With cert-manager, the chart asks cert-manager for them. With plimsoll, make the Secrets first with packaging/helm/secrets.sh.
  source: cert-manager
  # An issuer that serves only Plimsoll and fills in ca.crt. By default the chart makes one.
  issuerRef: {}
  duration: 2160h
  # A Secret of further files for every TLS directory, such as crl.pem or, only with signer.enabled=false, a signer's host-ca.pem.
  extraSecret: ""

store:
  replicas: 5
  # With required, a replica stays pending unless it has a node to itself and the zones are balanced. Use preferred for a trial.
  spread: required
  storage: {size: 100Gi, className: ""}
  port: 7401
  resources:
    requests: {cpu: "1", memory: 1Gi}
  settings: {}

agent:
  enabled: true
  volume:
    # Set this where a node's disk dies with the node, as under an autoscaler or on spot machines.
    ephemeral: false
    # The journal and its witness are in directories named NAMESPACE/RELEASE under these paths on the node.
    path: /var/lib/plimsoll-agent
    witnessPath: /run/plimsoll-witness
  # local or landed. By default it is landed if the volume is ephemeral, and otherwise local.
  ack: ""
  # With landed, the silence after which the cell drops a host. It should outlast the replacement of a pod.
  fenceAfter: 30s
  # The directory on the node that has agent.sock. Two releases on one node need one each.
  socketDir: /run/plimsoll-agent
  # Only with signer.enabled=false: a signer outside the chart, and a Secret whose key `token` has a token of that signer.
  join: {url: "", tokenSecret: ""}
  tolerations: [{operator: Exists}]
  resources:
    requests: {cpu: 50m, memory: 128Mi}
  settings: {}

biller:
  # A fleet of several cells has one biller. Turn it off in the other releases, and list every cell in settings.store, as NAME=ADDRS.
  enabled: true
  # A Secret whose key `url` names a PostgreSQL database. With none, the bills are in SQLite, on a volume.
  databaseSecret: ""
  storage: {size: 20Gi, className: ""}
  # Run a second biller, which takes over when the first fails. This applies only with databaseSecret.
  standby: true
  # Flags that settings cannot hold, since they are for one start: --new-db or --second-db.
  args: []
  resources:
    requests: {cpu: "1", memory: 2Gi}
    limits: {memory: 2Gi}
  # {close-at: cutoff} bills on time while nodes are away. See docs/billing/choosing.md.
  settings: {}

archiver:
  enabled: true
  # s3://BUCKET/PREFIX, with the AWS variables in envFrom. With none, the archive is on a volume, and shares the cluster's fate.
  to: ""
  storage: {size: 100Gi, className: ""}
  resources:
    requests: {cpu: 250m, memory: 512Mi}
  settings: {}

deliver:
  enabled: false # needs biller.databaseSecret
  to: ""
  # A Secret whose key `secret` is the receiver's --secret-file.
  secret: ""
  storage: {size: 5Gi, className: ""}
  resources:
    requests: {cpu: 100m, memory: 256Mi}
  settings: {}

# The signer gives each agent its certificate, with either source. A job keeps the agents' token fresh.
signer:
  enabled: true
  replicas: 2
  port: 7410
  # Each signer keeps the revocations that it has seen, so that an old Secret undoes none.
  storage: {size: 1Gi, className: ""}
  token: {prefix: node, valid: 720h, schedule: "17 3 * * *"}
  resources:
    requests: {cpu: 50m, memory: 64Mi}
  settings: {}

# An idle pod with an operator's certificate, for `kubectl exec`. The job that makes the cell is placed as this pod is.
console:
  enabled: true
  resources:
    requests: {cpu: 10m, memory: 64Mi}

# Every pod answers probes on the first port. Replicas serve metrics on store.port, and other pods on the second.
healthPort: 7400
metricsPort: 7402
