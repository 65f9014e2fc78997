# The image that `make image` builds, in a registry that your nodes can reach. Required.
image: ""
imagePullSecrets: []

# Neither this nor ledger.replicas can change once the cluster has started. Nor can the release's name or namespace.
cells: 1

# `helm install` founds the cluster with a Job. Tools that render the chart, such as Argo CD, take every sync for an install:
# with those, set this to false once the cluster is founded.
init: true

store:
  # s3://BUCKET/PREFIX?region=REGION or ?endpoint=URL. Required.
  url: ""
  # A Secret with AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY. Without one, collectors use the machine's IAM role.
  secret: ""

# Every role's pods are spread over zones where they can be. With DoNotSchedule, a ledger's wait until they can.
# Set it to "" if your nodes have no label topology.kubernetes.io/zone.
zoneSpread: ScheduleAnyway

# Each role's `args` are added to its command. See `swarmbox ROLE --help`.
ledger:
  replicas: 5 # for each cell. With 3, a reboot of one while another is down stops the cell.
  storage: 20Gi
  storageClass: ""
  args: []
  resources: {requests: {cpu: "1", memory: 2Gi}}
  nodeSelector: {}
  tolerations: []

collector:
  replicas: 2 # for each cell
  # Each caches layers on a disk that goes with its pod. docs/images.md says how to size it. cacheMiB may be up to four fifths of it.
  storage: 100Gi
  storageClass: ""
  cacheMiB: 81920
  args: []
  resources: {requests: {cpu: 500m, memory: 1Gi}}
  nodeSelector: {}
  tolerations: []

scheduler:
  replicas: 2
  args: []
  resources: {requests: {cpu: "1", memory: 2Gi}}
  nodeSelector: {}
  tolerations: []

# A worker is a privileged pod, and its sandboxes run inside it. Each needs a machine of its own.
worker:
  replicas: 3 # for each cell
  # What one worker offers to sandboxes. Its pod requests that, and overheadMiB for the worker itself.
  slots: 32
  cpuMillis: 8000
  memoryMiB: 16384
  overheadMiB: 1024
  # How long a worker that is being stopped waits for its sandboxes. The pod's grace period is 30 s more.
  drainSeconds: 3900
  # How many of a cell's workers may drain at once, for an eviction or an upgrade.
  maxUnavailable: 1
  storage: 100Gi
  storageClass: ""
  args: []
  nodeSelector: {}
  tolerations: []
