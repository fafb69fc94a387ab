# docs/operating/kubernetes.md says how to use these.
resources: [driver.yaml, node.yaml, controller.yaml, rights.yaml]
namespace: ballast
images:
  - name: ballast-csi
    newName: ballast-csi # Name the registry to which you have pushed it.
    newTag: 0.5.0
