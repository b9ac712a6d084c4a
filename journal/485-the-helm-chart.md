# The Helm chart, its probes and its image

A kubelet cannot show a certificate, so it could not probe any service. No image or chart existed, and a cell needed an operator's `cell init`.

## Probes

`--health-listen` opens before a service loads its data. An agent may take minutes to open its journal, and a port that opened afterwards would have had the agent killed at each attempt. The port gives no reasons, because anyone can ask and the reasons name paths and databases. At its limit it closes the oldest connection. Refusing the newest, as the other ports do, would let a few idle connections get a healthy replica killed.

A replica's `/readyz` was already right for a rollout: the replica votes, and has caught up. No replica is ready without a majority, so the StatefulSet starts all pods at once, and their Service publishes pods that are not ready. With either setting changed, a new cell had not formed after 3 minutes. The price is that a rollout may not wait for a replica that was down before it began. Five replicas ride out one such replica, and three do not.

## Making the cell once

`cell init` waits for every replica, and does nothing if one belongs to a cell. That covers the loss of some volumes. After the loss of all, it would make a second cell where a restore is needed. Only the last of these options was built.

| Option | Fault |
| --- | --- |
| A post-install hook | `helm --wait` runs it only once the replicas are ready, and a reinstall runs it again. |
| A marker on a volume | It is lost with the other volumes. |
| A marker that the chart finds with `lookup` | Tools that use `helm template` never see it. |
| A ConfigMap that the job writes | The job needs an account, and the binary needs three requests of the Kubernetes API. |

The job records the empty replicas' ids before it makes the cell. So a job that crashed can go on, and volumes with other ids are refused. If a volume is lost between the record and the founding, the job stalls and names the ConfigMap.

## Agents' certificates

A journal belongs to a host's name, so the name must outlast a pod. A cert-manager Certificate gives a whole DaemonSet one name, and its CSI driver gives a certificate that ends with the pod. So agents join through the signer with either source, and cert-manager makes the joining CA. For the same reason the journal is always on a `hostPath`: an `emptyDir` would lose the host at each rollout. `agent.volume.ephemeral` therefore describes the node's disk. The chart's `--fence-after` is 30 s instead of 5, to outlast an image pull. That figure is a guess, since no pod has been run.

## The image

The image is one layer, so a script writes the OCI layout with `tar` and `sha256sum`, and needs no image tool. The test has `crane` push it, validate it and unpack it.

## The test

Rendered templates cannot show a deadlock, so the test runs the real controllers and scheduler, and stands in for the kubelet. Each planted fault failed it:

- `podManagementPolicy: OrderedReady`
- a Service that publishes only ready replicas
- readiness from `/healthz`
- `--retire-on-exit=force` on the agents
- an init container that may not change owners
- a job that ignores the record, which a seeded test also catches

cert-manager's controller is not run. The API server checks the Certificates by cert-manager's schemas, and the test signs what they ask for.
