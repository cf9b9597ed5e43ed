# A cluster of three nodes with TLS. docs/kubernetes.md has the steps, and says what has been tested.

# Gives each node its name. A node is not ready until its peers can find it.
apiVersion: v1
kind: Service
metadata:
  name: stillframe
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: { app: stillframe }
  ports:
    - { name: native, port: 7400 }
    - { name: https, port: 7402 }
---
apiVersion: v1
kind: Service
metadata:
  name: stillframe-redis
spec:
  selector: { app: stillframe }
  ports:
    - { name: redis, port: 7401 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: stillframe
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: stillframe }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: stillframe
spec:
  serviceName: stillframe
  replicas: 3
  # After a stop of all nodes, each waits for the others.
  podManagementPolicy: Parallel
  # The time for which the cluster's name server may still give clients a node's old address.
  minReadySeconds: 30
  selector:
    matchLabels: { app: stillframe }
  template:
    metadata:
      labels: { app: stillframe }
    spec:
      # SIGTERM hands the node's leases over.
      terminationGracePeriodSeconds: 60
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 740
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app: stillframe }
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: { app: stillframe }
      containers:
        - name: node
          image: stillframe:0.8.1
          args:
            - node
            - start
            - --dir=/var/lib/stillframe/node
            - --listen=0.0.0.0:7400
            - --advertise=$(POD).stillframe.$(NAMESPACE).svc
            - --join=stillframe-0.stillframe.$(NAMESPACE).svc:7400,stillframe-1.stillframe.$(NAMESPACE).svc:7400,stillframe-2.stillframe.$(NAMESPACE).svc:7400
            - --zone=$(ZONE)
            - --certs=/etc/stillframe/secrets
          env:
            - name: POD
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
            - name: NAMESPACE
              valueFrom: { fieldRef: { fieldPath: metadata.namespace } }
            - name: ZONE
              valueFrom: { fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" } }
          ports:
            - { name: native, containerPort: 7400 }
            - { name: redis, containerPort: 7401 }
            - { name: https, containerPort: 7402 }
          startupProbe:
            httpGet: { path: /healthz, port: 7402, scheme: HTTPS }
            periodSeconds: 2
            timeoutSeconds: 5
            failureThreshold: 300
          livenessProbe:
            httpGet: { path: /healthz, port: 7402, scheme: HTTPS }
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            # It paces updates, so it must pass on a standby too.
            httpGet: { path: "/readyz?node", port: 7402, scheme: HTTPS }
            periodSeconds: 2
            timeoutSeconds: 5
            failureThreshold: 2
          # A limit on CPU would stop the whole node for tens of milliseconds at a time.
          resources:
            requests: { cpu: 4, memory: 16Gi }
            limits: { memory: 16Gi }
          securityContext:
            readOnlyRootFilesystem: true
            allowPrivilegeEscalation: false
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: data, mountPath: /var/lib/stillframe }
            - { name: secrets, mountPath: /etc/stillframe/secrets, readOnly: true }
            # Native libraries are unpacked here.
            - { name: tmp, mountPath: /tmp }
      volumes:
        - name: secrets
          secret: { secretName: stillframe-node, defaultMode: 0440 }
        - name: tmp
          emptyDir: {}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 100Gi }
---
# Commands run here, since they must reach every node by its name.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: stillframe-admin
spec:
  selector:
    matchLabels: { app: stillframe-admin }
  template:
    metadata:
      labels: { app: stillframe-admin }
    spec:
      terminationGracePeriodSeconds: 1
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 740
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: admin
          image: stillframe:0.8.1
          command: [sleep, infinity]
          env:
            - { name: STILLFRAME_ADDR, value: "stillframe:7400" }
            - { name: STILLFRAME_CERTS, value: /etc/stillframe/secrets }
          securityContext:
            readOnlyRootFilesystem: true
            allowPrivilegeEscalation: false
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: secrets, mountPath: /etc/stillframe/secrets, readOnly: true }
            - { name: tmp, mountPath: /tmp }
      volumes:
        - name: secrets
          secret: { secretName: stillframe-admin, defaultMode: 0440 }
        - name: tmp
          emptyDir: {}
