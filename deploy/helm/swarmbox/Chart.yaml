apiVersion: v2
name: swarmbox
description: Sandboxes for reinforcement learning. This chart has never been installed on Kubernetes; see docs/kubernetes.md.
type: application
version: 0.5.0
appVersion: "0.5.0"
# A ledger learns which replica it is from the label apps.kubernetes.io/pod-index.
kubeVersion: ">=1.28.0-0"
