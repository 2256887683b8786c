# What the four StatefulSets have in common.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: any
spec:
  # The first start needs every replica, and a quorum of etcd members.
  podManagementPolicy: Parallel
  template:
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        # `Always` would make every key group-readable.
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile:
          type: RuntimeDefault
      initContainers:
        # The operator copies the host's directory to the volume through this container. A file `hold` keeps the node stopped.
        - name: wait-for-files
          image: onesum
          command: [sh, -c, "trap 'exit 1' TERM; until test -d host && test ! -e hold; do sleep 1; done"]
          workingDir: /var/lib/onesum
          resources:
            requests: {cpu: 10m, memory: 64Mi}
            limits: {memory: 64Mi}
          securityContext: &unprivileged
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities:
              drop: [ALL]
          volumeMounts:
            - {name: data, mountPath: /var/lib/onesum}
      containers:
        - name: node
          image: onesum
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
          securityContext: *unprivileged
          volumeMounts:
            - {name: data, mountPath: /var/lib/onesum}
