apiVersion: v1
kind: Namespace
metadata:
  name: ballast
  labels: {pod-security.kubernetes.io/enforce: privileged}
---
apiVersion: storage.k8s.io/v1
kind: CSIDriver
metadata: {name: csi.ballast.local}
spec:
  # The attachment is what keeps a lost node from writing.
  attachRequired: true
  fsGroupPolicy: File
---
apiVersion: storage.k8s.io/v1
kind: StorageClass
metadata: {name: ballast}
provisioner: csi.ballast.local
allowVolumeExpansion: true
# Deleted files then give their space back.
mountOptions: [discard]
