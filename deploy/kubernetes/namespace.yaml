apiVersion: v1
kind: Namespace
metadata:
  name: onesum
  labels:
    pod-security.kubernetes.io/enforce: restricted
---
# An aggregator's status and metrics show member counts, so devices reach only the balancer.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: internal
spec:
  podSelector: {}
  policyTypes: [Ingress]
  ingress:
    - from:
        - podSelector:
            matchExpressions:
              - {key: onesum/role, operator: In, values: [aggregator, joined, etcd, balancer]}
        - namespaceSelector:
            matchLabels: {kubernetes.io/metadata.name: monitoring}
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: public
spec:
  podSelector:
    matchLabels: {onesum/role: balancer}
  policyTypes: [Ingress]
  ingress:
    - ports:
        - port: 8443
