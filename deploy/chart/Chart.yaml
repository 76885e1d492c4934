apiVersion: v2
name: tidemark
description: A snapshot repository for microVM sandboxes
version: 0.1.0
kubeVersion: ">= 1.30.0-0"
