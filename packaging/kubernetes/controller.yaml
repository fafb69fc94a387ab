apiVersion: apps/v1
kind: Deployment
metadata: {name: ballast-controller}
spec:
  # A lost node's volumes move only while one of these runs.
  replicas: 2
  selector:
    matchLabels: {app: ballast-controller}
  template:
    metadata:
      labels: {app: ballast-controller}
    spec:
      serviceAccountName: ballast-controller
      priorityClassName: system-cluster-critical
      nodeSelector: {kubernetes.io/os: linux}
      securityContext: {runAsUser: 65534, runAsGroup: 65534, fsGroup: 65534}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app: ballast-controller}
      containers:
        - name: driver
          image: ballast-csi
          command: [ballast-csi, controller]
          env:
            - {name: CSI_ENDPOINT, value: "unix:///run/csi/csi.sock"}
            - {name: BALLAST_CLUSTER, value: /etc/ballast}
            - {name: BALLAST_CREDENTIAL, value: /etc/ballast/driver.pem}
          volumeMounts:
            - &socket {name: socket, mountPath: /run/csi}
            - {name: cluster, mountPath: /etc/ballast, readOnly: true}
        # Each of these turns one kind of Kubernetes' objects into calls. An order may take the monitors 30 s.
        - name: provisioner
          image: registry.k8s.io/sig-storage/csi-provisioner:v6.1.0
          args: [--csi-address=/run/csi/csi.sock, --leader-election, --timeout=60s, --default-fstype=ext4, --kube-api-qps=100, --kube-api-burst=200]
          volumeMounts: [*socket]
        - name: attacher
          image: registry.k8s.io/sig-storage/csi-attacher:v4.10.0
          args: [--csi-address=/run/csi/csi.sock, --leader-election, --timeout=60s]
          volumeMounts: [*socket]
        - name: resizer
          image: registry.k8s.io/sig-storage/csi-resizer:v2.0.0
          args: [--csi-address=/run/csi/csi.sock, --leader-election, --timeout=60s, --handle-volume-inuse-error=false]
          volumeMounts: [*socket]
        - name: snapshotter
          image: registry.k8s.io/sig-storage/csi-snapshotter:v8.4.0
          args: [--csi-address=/run/csi/csi.sock, --leader-election, --timeout=60s]
          volumeMounts: [*socket]
      volumes:
        - {name: socket, emptyDir: {}}
        - {name: cluster, secret: {secretName: ballast, defaultMode: 0440}}
