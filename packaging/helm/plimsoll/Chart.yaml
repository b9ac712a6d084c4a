apiVersion: v2
name: plimsoll
description: One Plimsoll cell, with an agent on each node, the biller and the archiver.
type: application
version: 0.7.0
appVersion: 0.7.0
kubeVersion: ">=1.27.0-0"
