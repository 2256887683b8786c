apiVersion: v1
kind: Service
metadata:
  name: etcd
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {onesum/role: etcd}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: etcd
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {onesum/role: etcd}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: etcd
spec:
  serviceName: etcd
  replicas: 3
  selector:
    matchLabels: {onesum/role: etcd}
  template:
    metadata:
      labels: {onesum/role: etcd}
    spec:
      affinity:
        # The loss of one zone must leave a quorum.
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: topology.kubernetes.io/zone
              labelSelector:
                matchLabels: {onesum/role: etcd}
      containers:
        - name: node
          args: [etcd, --config, "/var/lib/onesum/host/$(POD_NAME)/etcd.yaml"]
          resources:
            requests: {cpu: 500m, memory: 4Gi}
            limits: {memory: 4Gi}
          # This also fails without a quorum, which no restart repairs, so there is no liveness probe.
          readinessProbe:
            exec:
              command:
                - sh
                - -c
                - >-
                  cd "/var/lib/onesum/host/$POD_NAME" &&
                  etcdctl --cacert tls-authority.pem --cert peer.pem --key peer.key
                  --endpoints "https://$POD_NAME.etcd.onesum.svc:7400" endpoint health
            periodSeconds: 10
            timeoutSeconds: 10
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOncePod]
        resources:
          # `quota-backend-bytes` is 8 GiB, and a defragmentation writes a second copy.
          requests: {storage: 20Gi}
