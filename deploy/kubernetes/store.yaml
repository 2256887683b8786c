apiVersion: v1
kind: Service
metadata:
  name: store
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {onesum/role: store}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: store
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {onesum/role: store}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: store
spec:
  serviceName: store
  replicas: 3
  selector:
    matchLabels: {onesum/role: store}
  template:
    metadata:
      labels: {onesum/role: store}
    spec:
      affinity:
        # hosts.toml declares a zone for each store, and any two may hold the only copies of a checkpoint.
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: topology.kubernetes.io/zone
              labelSelector:
                matchLabels: {onesum/role: store}
      containers:
        - name: node
          args: [store, --config, "/var/lib/onesum/host/$(POD_NAME)/config.toml"]
          resources:
            requests: {cpu: 500m, memory: 2Gi}
            limits: {memory: 2Gi}
          # The port requires a client certificate, which the kubelet lacks.
          readinessProbe:
            tcpSocket: {port: 7400}
            periodSeconds: 5
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOncePod]
        resources:
          # The retained rounds of the default task take up to 17 GB with their models.
          requests: {storage: 50Gi}
