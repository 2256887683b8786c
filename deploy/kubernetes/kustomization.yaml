# docs/deployment.md#kubernetes has the procedure. The namespace is part of the addresses in hosts.toml.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: onesum
resources:
  - namespace.yaml
  - aggregator.yaml
  - enclave.yaml
  - store.yaml
  - etcd.yaml
  - balancer.yaml
  # For autoscaling, once the Secret join-token exists:
  # - joined.yaml
patches:
  - path: node.patch.yaml
    target:
      kind: StatefulSet
      name: aggregator|enclave|etcd|store
images:
  - name: onesum
    newName: registry.example.com/onesum
    newTag: 0.6.0
