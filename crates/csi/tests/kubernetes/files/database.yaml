# PostgreSQL under pgbench. Its node's /pod/acknowledged gets the number of each row of the ledger, once that is committed.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: database}
spec:
  selector:
    matchLabels: {app: database}
  template:
    metadata:
      labels: {app: database}
    spec:
      hostNetwork: true
      terminationGracePeriodSeconds: 1
      containers:
        - name: database
          image: ballast-csi:0.5.0
          env: [{name: NODE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}]
          command:
            - sh
            - -ec
            - |
              exec >>/pod/log 2>&1
              echo >>/pod/starts
              pg() { PATH=/pg/bin LD_LIBRARY_PATH=/pg/lib PGHOST=/etc PGUSER=postgres /bin/chroot /postgres /usr/bin/setpriv --reuid 65534 "$@"; }
              chown -R 65534 /postgres/data /postgres/wal
              # Each node signs a volume that was blank, and a raw one.
              echo $NODE >>/blank/nodes && cp /blank/nodes /pod && sync
              head -c 10 /dev/raw >/pod/raw && echo $NODE | dd of=/dev/raw conv=fsync
              echo postgres:x:65534:65534::/tmp: >/pod/passwd
              rm -f /postgres/data/pg/postmaster.pid
              pg postgres -D /data/pg -k /etc &
              until pg psql -c 'create table if not exists ledger (n serial, node text)'; do sleep 1; done
              pg pgbench -n -R 5 -T 3600 &
              yes "insert into ledger (node) values ('$NODE') returning n;" | pg psql -Atq >>/pod/acknowledged
          volumeMounts:
            - {name: programs, mountPath: /postgres}
            - {name: devices, mountPath: /postgres/dev}
            - {name: data, mountPath: /postgres/data}
            - {name: wal, mountPath: /postgres/wal}
            - {name: notes, mountPath: /postgres/etc}
            - {name: notes, mountPath: /pod}
            - {name: blank, mountPath: /blank}
          volumeDevices: [{name: raw, devicePath: /dev/raw}]
      volumes:
        - {name: programs, hostPath: {path: /postgres}}
        - {name: devices, hostPath: {path: /dev}}
        - {name: notes, hostPath: {path: /pod}}
        - {name: data, persistentVolumeClaim: {claimName: data}}
        - {name: blank, persistentVolumeClaim: {claimName: blank}}
        - {name: raw, persistentVolumeClaim: {claimName: raw}}
        - {name: wal, persistentVolumeClaim: {claimName: wal}}
