# HAProxy with deploy/haproxy.cfg. A Service alone cannot hash on an upload's path.
apiVersion: v1
kind: Service
metadata:
  name: balancer
spec:
  type: LoadBalancer
  # Otherwise the machine that receives a connection forwards it to a balancer in any zone.
  externalTrafficPolicy: Local
  selector: {onesum/role: balancer}
  ports:
    - {port: 443, targetPort: 8443}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: balancer
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {onesum/role: balancer}
---
# Traffic between zones is billed. So balancer N runs in the zone of aggregator N, and prefers that one.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: balancer
spec:
  serviceName: balancer
  podManagementPolicy: Parallel
  replicas: 3
  selector:
    matchLabels: {onesum/role: balancer}
  template:
    metadata:
      labels: {onesum/role: balancer}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      affinity:
        podAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: topology.kubernetes.io/zone
              labelSelector:
                matchLabels: {onesum/role: aggregator}
              # This needs Kubernetes 1.31.
              matchLabelKeys: [apps.kubernetes.io/pod-index]
      # The image's stop signal, SIGUSR1, lets the requests in progress finish.
      terminationGracePeriodSeconds: 75
      securityContext:
        runAsNonRoot: true
        runAsUser: 10002
        seccompProfile:
          type: RuntimeDefault
      containers:
        - name: haproxy
          image: docker.io/library/haproxy:2.8
          # Without -n, HAProxy sizes its tables by the open-file limit, which can be a billion in a container.
          command: [haproxy, -W, -db, -n, "20000", -f, /etc/onesum/haproxy.cfg]
          env:
            - {name: ONESUM_LISTEN, value: ":8443"}
            - {name: ONESUM_CERTIFICATE, value: /etc/onesum/balancer.pem}
            - {name: ONESUM_TLS_AUTHORITY, value: /etc/onesum/tls-authority.pem}
            - {name: ONESUM_AGGREGATOR_0, value: "aggregator-0:7400"}
            - {name: ONESUM_AGGREGATOR_1, value: "aggregator-1:7400"}
            - {name: ONESUM_AGGREGATOR_2, value: "aggregator-2:7400"}
            - name: ONESUM_ZONE
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}
            - {name: ONESUM_ZONE_0, value: "0"}
            - {name: ONESUM_ZONE_1, value: "1"}
            - {name: ONESUM_ZONE_2, value: "2"}
            - {name: ONESUM_JOINED, value: "joined.onesum.svc.cluster.local:7400"}
          resources:
            requests: {cpu: "2", memory: 4Gi}
            limits: {memory: 4Gi}
          readinessProbe:
            tcpSocket: {port: 8443}
            periodSeconds: 5
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities:
              drop: [ALL]
          volumeMounts:
            - {name: files, mountPath: /etc/onesum, readOnly: true}
      volumes:
        - name: files
          secret: {secretName: balancer}
---
# HAProxy resolves each name once, so each aggregator needs an address that outlives its pod.
apiVersion: v1
kind: Service
metadata:
  name: aggregator-0
spec:
  publishNotReadyAddresses: true
  selector: {statefulset.kubernetes.io/pod-name: aggregator-0}
  ports:
    - port: 7400
---
apiVersion: v1
kind: Service
metadata:
  name: aggregator-1
spec:
  publishNotReadyAddresses: true
  selector: {statefulset.kubernetes.io/pod-name: aggregator-1}
  ports:
    - port: 7400
---
apiVersion: v1
kind: Service
metadata:
  name: aggregator-2
spec:
  publishNotReadyAddresses: true
  selector: {statefulset.kubernetes.io/pod-name: aggregator-2}
  ports:
    - port: 7400
