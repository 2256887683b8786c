apiVersion: v1
kind: Service
metadata:
  name: aggregator
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {onesum/role: aggregator}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: aggregator
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {onesum/role: aggregator}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: aggregator
spec:
  serviceName: aggregator
  replicas: 3
  selector:
    matchLabels: {onesum/role: aggregator}
  template:
    metadata:
      labels: {onesum/role: aggregator}
    spec:
      # SIGTERM gives the uploads in progress 60 s to finish.
      terminationGracePeriodSeconds: 75
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {onesum/role: aggregator}
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {onesum/role: aggregator}
      containers:
        - name: node
          args: [aggregator, --config, "/var/lib/onesum/host/$(POD_NAME)/config.toml"]
          ports:
            - {name: api, containerPort: 7400}
          # The memory budget follows from this limit. A CPU limit would throttle the renewal of leases.
          resources:
            requests: {cpu: "4", memory: 16Gi}
            limits: {memory: 16Gi}
          # /readyz also fails during an outage of the ledger, the stores or the replicas, which no restart repairs.
          livenessProbe:
            httpGet: {path: /healthz, port: api, scheme: HTTPS}
            periodSeconds: 10
            timeoutSeconds: 10
            failureThreshold: 6
          # A new deployment is unready until `onesum format` has run once in aggregator-0.
          # This paces rollouts and evictions. The balancer makes its own checks.
          readinessProbe:
            httpGet: {path: /readyz, port: api, scheme: HTTPS}
            periodSeconds: 5
            timeoutSeconds: 5
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOncePod]
        resources:
          # `staging.spill_bytes` is 32 GiB.
          requests: {storage: 40Gi}
