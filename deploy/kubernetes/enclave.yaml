apiVersion: v1
kind: Service
metadata:
  name: enclave
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {onesum/role: enclave}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: enclave
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {onesum/role: enclave}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: enclave
spec:
  serviceName: enclave
  replicas: 6
  # An open port does not show that a replica is a member. Delete one pod at a time, and wait until `onesum status` shows it as voting.
  updateStrategy:
    type: OnDelete
  selector:
    matchLabels: {onesum/role: enclave}
  template:
    metadata:
      labels: {onesum/role: enclave}
    spec:
      # These machines run nothing else, and have no swap.
      nodeSelector: {onesum/role: enclave}
      tolerations:
        - {key: onesum/role, value: enclave, effect: NoSchedule}
      affinity:
        # Two replicas' secrets expose every update, so a replica shares its machine with no pod of any role.
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchExpressions:
                  - {key: onesum/role, operator: Exists}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {onesum/role: enclave}
      containers:
        - name: node
          # The volume has one replica. After `onesum replace-replica`, that has another name and port.
          command: [sh, -c, "exec onesum enclave --config /var/lib/onesum/host/enclave-*/config.toml"]
          # The launcher caps the enclave at 64 MB. This limit also covers the launcher and its connections.
          resources:
            requests: {cpu: "2", memory: 512Mi}
            limits: {memory: 512Mi}
          # The port requires a client certificate, which the kubelet lacks. 0A is the state of a listening socket.
          readinessProbe:
            exec: {command: [grep, -qs, " 0A ", /proc/net/tcp, /proc/net/tcp6]}
            periodSeconds: 5
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOncePod]
        resources:
          # It needs ext4, XFS or another file system with birth times, and must never be snapshotted or cloned.
          requests: {storage: 1Gi}
