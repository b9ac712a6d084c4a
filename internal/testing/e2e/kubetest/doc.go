// Package kubetest checks the OCI image and the Helm chart.
//
// The chart is installed on a real control plane on loopback: etcd, kube-apiserver, the controllers and the scheduler.
// There is no kubelet, container runtime or cert-manager. The tests stand in for those: they run each container's
// command as a process inside the image's unpacked files, with the pod's user, variables and volumes.
// That takes root, for the mounts.
package kubetest
