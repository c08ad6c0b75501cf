# Three replicas in three zones, for Kubernetes 1.28 or later. docs/deployment.md has the steps.

apiVersion: v1
kind: Service
metadata:
  name: vsrlog
spec:
  clusterIP: None
  # Replicas must reach each other before any of them is ready.
  publishNotReadyAddresses: true
  selector: {app: vsrlog}
  ports:
    - {name: quic, port: 7400, protocol: UDP}
    - {name: http, port: 7401}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: vsrlog
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: vsrlog}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: vsrlog
spec:
  serviceName: vsrlog
  replicas: 3
  # No replica becomes ready before `bootstrap`, which needs all of them.
  podManagementPolicy: Parallel
  minReadySeconds: 5
  selector:
    matchLabels: {app: vsrlog}
  template:
    metadata:
      labels: {app: vsrlog}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 60
      securityContext:
        runAsNonRoot: true
        runAsUser: 7400
        runAsGroup: 7400
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: topology.kubernetes.io/zone
              labelSelector:
                matchLabels: {app: vsrlog}
      # No container mounts another replica's key. The links give the files the paths in cluster.toml.
      initContainers:
        - name: link-certificates
          image: vsrlog
          imagePullPolicy: IfNotPresent
          command: [sh, -ec]
          args:
            - ln -sf /etc/vsrlog/shared/* /certificates/; ln -sf /etc/vsrlog/replica.key /certificates/replica-$REPLICA_ID.key
          env:
            - name: REPLICA_ID
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: certificates, mountPath: /certificates}
            - {name: shared-certificates, mountPath: /etc/vsrlog/shared}
      containers:
        - name: replica
          image: vsrlog
          imagePullPolicy: IfNotPresent
          args: [start, "--replica=$(REPLICA_ID)", "--http-address=0.0.0.0:7401"]
          env:
            - name: REPLICA_ID
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}
          ports:
            - {name: quic, containerPort: 7400, protocol: UDP}
            - {name: http, containerPort: 7401}
          # The endpoint starts once the pod's DNS name resolves.
          startupProbe:
            httpGet: {path: /health, port: http}
            periodSeconds: 2
            failureThreshold: 150
          livenessProbe:
            httpGet: {path: /health, port: http}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /ready, port: http}
            periodSeconds: 2
          # A replica sizes its buffers by the memory limit. A CPU limit would pause it.
          resources:
            requests: {cpu: "2", memory: 4Gi}
            limits: {memory: 4Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/vsrlog}
            - {name: config, mountPath: /var/lib/vsrlog/cluster.toml, subPath: cluster.toml}
            - {name: certificates, mountPath: /var/lib/vsrlog/certificates}
            - {name: shared-certificates, mountPath: /etc/vsrlog/shared}
            - {name: replica-keys, mountPath: /etc/vsrlog/replica.key, subPathExpr: "replica-$(REPLICA_ID).key"}
            - {name: restart-record, mountPath: /dev/shm}
      volumes:
        - name: config
          configMap: {name: vsrlog}
        - name: certificates
          emptyDir: {medium: Memory}
        - name: shared-certificates
          secret: {secretName: vsrlog, defaultMode: 0440}
        - name: replica-keys
          secret: {secretName: vsrlog-replica-keys, defaultMode: 0440}
        - name: restart-record
          emptyDir: {medium: Memory}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
