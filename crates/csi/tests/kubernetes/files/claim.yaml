---
apiVersion: v1
kind: PersistentVolume
metadata: {name: k-NAME}
spec:
  storageClassName: ballast
  capacity: {storage: 256Mi}
  accessModes: [ReadWriteOnce]
  volumeMode: MODE
  mountOptions: [discard]
  claimRef: {namespace: default, name: NAME}
  csi: {driver: csi.ballast.local, volumeHandle: k-NAME, fsType: ext4}
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata: {name: NAME}
spec:
  storageClassName: ballast
  volumeName: k-NAME
  volumeMode: MODE
  accessModes: [ReadWriteOnce]
  resources: {requests: {storage: 256Mi}}
