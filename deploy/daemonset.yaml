# One worker on each node. The same file serves every cluster: see docs/joining.md.
apiVersion: v1
kind: ConfigMap
metadata: {name: livestage, namespace: livestage}
data:
  coordinator: core-1.example.net:7443
  # The keys of a fleet file's [worker_defaults].
  worker.toml: |
    drain_timeout_s = 60
---
apiVersion: v1
kind: ServiceAccount
metadata: {name: livestage, namespace: livestage}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: livestage}
rules:
  - {apiGroups: [""], resources: [nodes], verbs: [get]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: {name: livestage}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: livestage}
subjects: [{kind: ServiceAccount, name: livestage, namespace: livestage}]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {name: livestage, namespace: livestage}
rules:
  - {apiGroups: [""], resources: [pods], verbs: [get]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {name: livestage, namespace: livestage}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: livestage}
subjects: [{kind: ServiceAccount, name: livestage, namespace: livestage}]
---
apiVersion: apps/v1
kind: DaemonSet
metadata: {name: livestage-worker, namespace: livestage}
spec:
  selector:
    matchLabels: {app: livestage-worker}
  template:
    metadata:
      labels: {app: livestage-worker}
    spec:
      serviceAccountName: livestage
      # Workers of other clusters dial the node's address, which also identifies the server of a copy.
      hostNetwork: true
      # SIGTERM drains the worker. Keep this above drain_timeout_s.
      terminationGracePeriodSeconds: 70
      initContainers:
        # The kubelet creates a hostPath for root.
        - name: own-data-directory
          image: livestage-worker:0.5.0
          command: [chown, "65534:65534", /var/lib/livestage]
          securityContext:
            runAsUser: 0
            readOnlyRootFilesystem: true
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL], add: [CHOWN]}
          volumeMounts: [{name: data, mountPath: /var/lib/livestage}]
      containers:
        - name: worker
          image: livestage-worker:0.5.0
          args:
            - worker
            - --join=$(COORDINATOR)
            - --token-file=/etc/livestage-token/token
            - --name=$(NODE_NAME)
            - --data-directory=/var/lib/livestage
            - --address=$(HOST_IP):7500
            - --config=/etc/livestage/worker.toml
            - --health-port=7501
            - --pod=$(POD_NAME)
          env:
            - {name: COORDINATOR, valueFrom: {configMapKeyRef: {name: livestage, key: coordinator}}}
            - {name: NODE_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: HOST_IP, valueFrom: {fieldRef: {fieldPath: status.hostIP}}}
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
          startupProbe:
            httpGet: {host: 127.0.0.1, port: 7501, path: /healthz}
            periodSeconds: 5
            failureThreshold: 120
          livenessProbe:
            httpGet: {host: 127.0.0.1, port: 7501, path: /healthz}
            timeoutSeconds: 10
            failureThreshold: 6
          readinessProbe:
            httpGet: {host: 127.0.0.1, port: 7501, path: /readyz}
            timeoutSeconds: 10
          resources:
            # A small request gives other pods the CPU. `livestage check` prints the peak memory.
            requests: {cpu: 10m, memory: 1Gi}
            limits: {memory: 12Gi}
          securityContext:
            runAsNonRoot: true
            runAsUser: 65534
            runAsGroup: 65534
            readOnlyRootFilesystem: true
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/livestage}
            - {name: settings, mountPath: /etc/livestage, readOnly: true}
            - {name: token, mountPath: /etc/livestage-token, readOnly: true}
      volumes:
        - {name: data, hostPath: {path: /var/lib/livestage, type: DirectoryOrCreate}}
        - {name: settings, configMap: {name: livestage}}
        # A worker that has joined starts without it.
        - {name: token, secret: {secretName: livestage-token, optional: true}}
