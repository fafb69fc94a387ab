apiVersion: apps/v1
kind: DaemonSet
metadata: {name: ballast-node}
spec:
  selector:
    matchLabels: {app: ballast-node}
  template:
    metadata:
      labels: {app: ballast-node}
    spec:
      # The gateway is on the machine's loopback, and the connections must outlive this pod.
      hostNetwork: true
      automountServiceAccountToken: false
      priorityClassName: system-node-critical
      tolerations: [{operator: Exists}]
      nodeSelector: {kubernetes.io/os: linux}
      containers:
        - name: driver
          image: ballast-csi
          command: [ballast-csi, node]
          env:
            # Keep the `@`. Kubelet sends this path as a URL's authority, in which only a user's name may be a path.
            - {name: CSI_ENDPOINT, value: "unix:///var/lib/kubelet/plugins_registry/csi@ballast.sock"}
            - {name: BALLAST_NODE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: BALLAST_NVME, value: "127.0.0.1:4420"}
          securityContext: {privileged: true}
          resources:
            requests: {cpu: 10m, memory: 32Mi}
          volumeMounts:
            - {name: kubelet, mountPath: /var/lib/kubelet, mountPropagation: Bidirectional}
            - {name: devices, mountPath: /dev}
            - {name: modules, mountPath: /lib/modules, readOnly: true}
      volumes:
        - {name: kubelet, hostPath: {path: /var/lib/kubelet, type: Directory}}
        - {name: devices, hostPath: {path: /dev}}
        - {name: modules, hostPath: {path: /lib/modules}}
