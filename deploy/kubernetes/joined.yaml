# Aggregators that join with the token in the Secret `join-token`, and scale with their load. They have no volume of their own.
apiVersion: v1
kind: Service
metadata:
  name: joined
spec:
  clusterIP: None
  # The balancer makes its own checks, and a draining aggregator still answers.
  publishNotReadyAddresses: true
  selector: {onesum/role: joined}
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata:
  name: joined
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: Deployment, name: joined}
  minReplicas: 1
  # haproxy.cfg has this many slots.
  maxReplicas: 32
  metrics:
    - type: Resource
      resource:
        name: cpu
        target: {type: Utilization, averageUtilization: 60}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: joined
spec:
  selector:
    matchLabels: {onesum/role: joined}
  template:
    metadata:
      labels: {onesum/role: joined}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 75
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        seccompProfile:
          type: RuntimeDefault
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {onesum/role: joined}
      containers:
        - name: node
          image: onesum
          args:
            - aggregator
            - --join=https://aggregator-0.aggregator.onesum.svc:7400
            - --join=https://aggregator-1.aggregator.onesum.svc:7400
            - --join=https://aggregator-2.aggregator.onesum.svc:7400
            - --token=/run/onesum/join.token
            - --address=$(POD_IP)
            - --directory=/var/lib/onesum/host
          env:
            - name: POD_IP
              valueFrom:
                fieldRef: {fieldPath: status.podIP}
          ports:
            - {name: api, containerPort: 7400}
          resources:
            requests: {cpu: "4", memory: 16Gi, ephemeral-storage: 40Gi}
            limits: {memory: 16Gi}
          readinessProbe:
            httpGet: {path: /readyz, port: api, scheme: HTTPS}
            periodSeconds: 5
            timeoutSeconds: 5
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities:
              drop: [ALL]
          volumeMounts:
            - {name: data, mountPath: /var/lib/onesum}
            - {name: token, mountPath: /run/onesum, readOnly: true}
      volumes:
        - name: data
          emptyDir: {}
        - name: token
          secret: {secretName: join-token, defaultMode: 0440}
