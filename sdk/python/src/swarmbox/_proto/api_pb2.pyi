from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class State(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    unknown: _ClassVar[State]
    accepted: _ClassVar[State]
    running: _ClassVar[State]
    exited: _ClassVar[State]
    lost: _ClassVar[State]

class Reason(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    reason_unspecified: _ClassVar[Reason]
    completed: _ClassVar[Reason]
    timeout: _ClassVar[Reason]
    out_of_memory: _ClassVar[Reason]
    killed: _ClassVar[Reason]
    failed_to_start: _ClassVar[Reason]
    cpu_limit: _ClassVar[Reason]
    evicted: _ClassVar[Reason]

class Supply(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    supply_unspecified: _ClassVar[Supply]
    cpu: _ClassVar[Supply]
    memory: _ClassVar[Supply]
    disk: _ClassVar[Supply]
    descriptors: _ClassVar[Supply]
    processes: _ClassVar[Supply]
    spool: _ClassVar[Supply]
    tcp_memory: _ClassVar[Supply]
unknown: State
accepted: State
running: State
exited: State
lost: State
reason_unspecified: Reason
completed: Reason
timeout: Reason
out_of_memory: Reason
killed: Reason
failed_to_start: Reason
cpu_limit: Reason
evicted: Reason
supply_unspecified: Supply
cpu: Supply
memory: Supply
disk: Supply
descriptors: Supply
processes: Supply
spool: Supply
tcp_memory: Supply

class Empty(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class Eviction(_message.Message):
    __slots__ = ("short_of", "usage")
    SHORT_OF_FIELD_NUMBER: _ClassVar[int]
    USAGE_FIELD_NUMBER: _ClassVar[int]
    short_of: Supply
    usage: Usage
    def __init__(self, short_of: _Optional[_Union[Supply, str]] = ..., usage: _Optional[_Union[Usage, _Mapping]] = ...) -> None: ...

class Notice(_message.Message):
    __slots__ = ("outcome", "snapshot", "network_was_set")
    class Outcome(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        outcome_unspecified: _ClassVar[Notice.Outcome]
        saved: _ClassVar[Notice.Outcome]
        no_time: _ClassVar[Notice.Outcome]
        no_image: _ClassVar[Notice.Outcome]
        failed: _ClassVar[Notice.Outcome]
    outcome_unspecified: Notice.Outcome
    saved: Notice.Outcome
    no_time: Notice.Outcome
    no_image: Notice.Outcome
    failed: Notice.Outcome
    OUTCOME_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    NETWORK_WAS_SET_FIELD_NUMBER: _ClassVar[int]
    outcome: Notice.Outcome
    snapshot: str
    network_was_set: bool
    def __init__(self, outcome: _Optional[_Union[Notice.Outcome, str]] = ..., snapshot: _Optional[str] = ..., network_was_set: bool = ...) -> None: ...

class Error(_message.Message):
    __slots__ = ("code", "message", "retryable", "retry_after_s", "cursor", "image", "object_failing", "scheduler_time_us")
    class Code(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        code_unspecified: _ClassVar[Error.Code]
        bad_request: _ClassVar[Error.Code]
        not_found: _ClassVar[Error.Code]
        conflict: _ClassVar[Error.Code]
        expired: _ClassVar[Error.Code]
        refused: _ClassVar[Error.Code]
        unavailable: _ClassVar[Error.Code]
        unauthenticated: _ClassVar[Error.Code]
        forbidden: _ClassVar[Error.Code]
        result_lost: _ClassVar[Error.Code]
        lost: _ClassVar[Error.Code]
    code_unspecified: Error.Code
    bad_request: Error.Code
    not_found: Error.Code
    conflict: Error.Code
    expired: Error.Code
    refused: Error.Code
    unavailable: Error.Code
    unauthenticated: Error.Code
    forbidden: Error.Code
    result_lost: Error.Code
    lost: Error.Code
    CODE_FIELD_NUMBER: _ClassVar[int]
    MESSAGE_FIELD_NUMBER: _ClassVar[int]
    RETRYABLE_FIELD_NUMBER: _ClassVar[int]
    RETRY_AFTER_S_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    IMAGE_FIELD_NUMBER: _ClassVar[int]
    OBJECT_FAILING_FIELD_NUMBER: _ClassVar[int]
    SCHEDULER_TIME_US_FIELD_NUMBER: _ClassVar[int]
    code: Error.Code
    message: str
    retryable: bool
    retry_after_s: float
    cursor: str
    image: Image
    object_failing: bool
    scheduler_time_us: int
    def __init__(self, code: _Optional[_Union[Error.Code, str]] = ..., message: _Optional[str] = ..., retryable: bool = ..., retry_after_s: _Optional[float] = ..., cursor: _Optional[str] = ..., image: _Optional[_Union[Image, _Mapping]] = ..., object_failing: bool = ..., scheduler_time_us: _Optional[int] = ...) -> None: ...

class File(_message.Message):
    __slots__ = ("path", "content", "executable", "size", "identity")
    PATH_FIELD_NUMBER: _ClassVar[int]
    CONTENT_FIELD_NUMBER: _ClassVar[int]
    EXECUTABLE_FIELD_NUMBER: _ClassVar[int]
    SIZE_FIELD_NUMBER: _ClassVar[int]
    IDENTITY_FIELD_NUMBER: _ClassVar[int]
    path: str
    content: bytes
    executable: bool
    size: int
    identity: int
    def __init__(self, path: _Optional[str] = ..., content: _Optional[bytes] = ..., executable: bool = ..., size: _Optional[int] = ..., identity: _Optional[int] = ...) -> None: ...

class CreateRequest(_message.Message):
    __slots__ = ("run", "key", "command", "env", "stdin", "files", "output_files", "cpu_millis", "memory_mib", "labels", "timeout_s", "max_result_bytes", "root", "writable_root", "tag", "idle", "allow_network", "image", "registry_auth", "after_pull", "user", "disk_mib", "snapshot_at_exit", "snapshot_keep_s", "pinned_image", "whole_image", "first_attempt", "cpu_request_millis", "full_cpu_request_millis", "disk_request_mib", "max_processes", "memory_request_mib", "cpu_time_s", "preload", "priority", "date", "output_is_verdict", "group", "isolation", "required_isolation")
    class EnvEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: str
        def __init__(self, key: _Optional[str] = ..., value: _Optional[str] = ...) -> None: ...
    class LabelsEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: str
        def __init__(self, key: _Optional[str] = ..., value: _Optional[str] = ...) -> None: ...
    RUN_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    COMMAND_FIELD_NUMBER: _ClassVar[int]
    ENV_FIELD_NUMBER: _ClassVar[int]
    STDIN_FIELD_NUMBER: _ClassVar[int]
    FILES_FIELD_NUMBER: _ClassVar[int]
    OUTPUT_FILES_FIELD_NUMBER: _ClassVar[int]
    CPU_MILLIS_FIELD_NUMBER: _ClassVar[int]
    MEMORY_MIB_FIELD_NUMBER: _ClassVar[int]
    LABELS_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_S_FIELD_NUMBER: _ClassVar[int]
    MAX_RESULT_BYTES_FIELD_NUMBER: _ClassVar[int]
    ROOT_FIELD_NUMBER: _ClassVar[int]
    WRITABLE_ROOT_FIELD_NUMBER: _ClassVar[int]
    TAG_FIELD_NUMBER: _ClassVar[int]
    IDLE_FIELD_NUMBER: _ClassVar[int]
    ALLOW_NETWORK_FIELD_NUMBER: _ClassVar[int]
    IMAGE_FIELD_NUMBER: _ClassVar[int]
    REGISTRY_AUTH_FIELD_NUMBER: _ClassVar[int]
    AFTER_PULL_FIELD_NUMBER: _ClassVar[int]
    USER_FIELD_NUMBER: _ClassVar[int]
    DISK_MIB_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_AT_EXIT_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_KEEP_S_FIELD_NUMBER: _ClassVar[int]
    PINNED_IMAGE_FIELD_NUMBER: _ClassVar[int]
    WHOLE_IMAGE_FIELD_NUMBER: _ClassVar[int]
    FIRST_ATTEMPT_FIELD_NUMBER: _ClassVar[int]
    CPU_REQUEST_MILLIS_FIELD_NUMBER: _ClassVar[int]
    FULL_CPU_REQUEST_MILLIS_FIELD_NUMBER: _ClassVar[int]
    DISK_REQUEST_MIB_FIELD_NUMBER: _ClassVar[int]
    MAX_PROCESSES_FIELD_NUMBER: _ClassVar[int]
    MEMORY_REQUEST_MIB_FIELD_NUMBER: _ClassVar[int]
    CPU_TIME_S_FIELD_NUMBER: _ClassVar[int]
    PRELOAD_FIELD_NUMBER: _ClassVar[int]
    PRIORITY_FIELD_NUMBER: _ClassVar[int]
    DATE_FIELD_NUMBER: _ClassVar[int]
    OUTPUT_IS_VERDICT_FIELD_NUMBER: _ClassVar[int]
    GROUP_FIELD_NUMBER: _ClassVar[int]
    ISOLATION_FIELD_NUMBER: _ClassVar[int]
    REQUIRED_ISOLATION_FIELD_NUMBER: _ClassVar[int]
    run: str
    key: str
    command: _containers.RepeatedScalarFieldContainer[str]
    env: _containers.ScalarMap[str, str]
    stdin: bytes
    files: _containers.RepeatedCompositeFieldContainer[File]
    output_files: _containers.RepeatedScalarFieldContainer[str]
    cpu_millis: int
    memory_mib: int
    labels: _containers.ScalarMap[str, str]
    timeout_s: float
    max_result_bytes: int
    root: str
    writable_root: bool
    tag: bytes
    idle: bool
    allow_network: _containers.RepeatedScalarFieldContainer[str]
    image: str
    registry_auth: RegistryAuth
    after_pull: Pull
    user: str
    disk_mib: int
    snapshot_at_exit: bool
    snapshot_keep_s: float
    pinned_image: bytes
    whole_image: bool
    first_attempt: bool
    cpu_request_millis: int
    full_cpu_request_millis: int
    disk_request_mib: int
    max_processes: int
    memory_request_mib: int
    cpu_time_s: float
    preload: _containers.RepeatedScalarFieldContainer[str]
    priority: int
    date: Date
    output_is_verdict: bool
    group: Group
    isolation: str
    required_isolation: str
    def __init__(self, run: _Optional[str] = ..., key: _Optional[str] = ..., command: _Optional[_Iterable[str]] = ..., env: _Optional[_Mapping[str, str]] = ..., stdin: _Optional[bytes] = ..., files: _Optional[_Iterable[_Union[File, _Mapping]]] = ..., output_files: _Optional[_Iterable[str]] = ..., cpu_millis: _Optional[int] = ..., memory_mib: _Optional[int] = ..., labels: _Optional[_Mapping[str, str]] = ..., timeout_s: _Optional[float] = ..., max_result_bytes: _Optional[int] = ..., root: _Optional[str] = ..., writable_root: bool = ..., tag: _Optional[bytes] = ..., idle: bool = ..., allow_network: _Optional[_Iterable[str]] = ..., image: _Optional[str] = ..., registry_auth: _Optional[_Union[RegistryAuth, _Mapping]] = ..., after_pull: _Optional[_Union[Pull, _Mapping]] = ..., user: _Optional[str] = ..., disk_mib: _Optional[int] = ..., snapshot_at_exit: bool = ..., snapshot_keep_s: _Optional[float] = ..., pinned_image: _Optional[bytes] = ..., whole_image: bool = ..., first_attempt: bool = ..., cpu_request_millis: _Optional[int] = ..., full_cpu_request_millis: _Optional[int] = ..., disk_request_mib: _Optional[int] = ..., max_processes: _Optional[int] = ..., memory_request_mib: _Optional[int] = ..., cpu_time_s: _Optional[float] = ..., preload: _Optional[_Iterable[str]] = ..., priority: _Optional[int] = ..., date: _Optional[_Union[Date, _Mapping]] = ..., output_is_verdict: bool = ..., group: _Optional[_Union[Group, _Mapping]] = ..., isolation: _Optional[str] = ..., required_isolation: _Optional[str] = ...) -> None: ...

class Group(_message.Message):
    __slots__ = ("services", "volumes", "volumes_mib")
    SERVICES_FIELD_NUMBER: _ClassVar[int]
    VOLUMES_FIELD_NUMBER: _ClassVar[int]
    VOLUMES_MIB_FIELD_NUMBER: _ClassVar[int]
    services: _containers.RepeatedCompositeFieldContainer[Service]
    volumes: _containers.RepeatedCompositeFieldContainer[Volume]
    volumes_mib: int
    def __init__(self, services: _Optional[_Iterable[_Union[Service, _Mapping]]] = ..., volumes: _Optional[_Iterable[_Union[Volume, _Mapping]]] = ..., volumes_mib: _Optional[int] = ...) -> None: ...

class Service(_message.Message):
    __slots__ = ("name", "image", "registry_auth", "after_pull", "pinned_image", "entrypoint", "command", "idle", "env", "user", "working_dir", "cpu_millis", "cpu_request_millis", "memory_mib", "memory_request_mib", "disk_mib", "disk_request_mib", "max_processes", "networks", "aliases", "hostname", "internal", "mounts", "depends_on", "health_check", "open_stdin", "network_of")
    class EnvEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: str
        def __init__(self, key: _Optional[str] = ..., value: _Optional[str] = ...) -> None: ...
    NAME_FIELD_NUMBER: _ClassVar[int]
    IMAGE_FIELD_NUMBER: _ClassVar[int]
    REGISTRY_AUTH_FIELD_NUMBER: _ClassVar[int]
    AFTER_PULL_FIELD_NUMBER: _ClassVar[int]
    PINNED_IMAGE_FIELD_NUMBER: _ClassVar[int]
    ENTRYPOINT_FIELD_NUMBER: _ClassVar[int]
    COMMAND_FIELD_NUMBER: _ClassVar[int]
    IDLE_FIELD_NUMBER: _ClassVar[int]
    ENV_FIELD_NUMBER: _ClassVar[int]
    USER_FIELD_NUMBER: _ClassVar[int]
    WORKING_DIR_FIELD_NUMBER: _ClassVar[int]
    CPU_MILLIS_FIELD_NUMBER: _ClassVar[int]
    CPU_REQUEST_MILLIS_FIELD_NUMBER: _ClassVar[int]
    MEMORY_MIB_FIELD_NUMBER: _ClassVar[int]
    MEMORY_REQUEST_MIB_FIELD_NUMBER: _ClassVar[int]
    DISK_MIB_FIELD_NUMBER: _ClassVar[int]
    DISK_REQUEST_MIB_FIELD_NUMBER: _ClassVar[int]
    MAX_PROCESSES_FIELD_NUMBER: _ClassVar[int]
    NETWORKS_FIELD_NUMBER: _ClassVar[int]
    ALIASES_FIELD_NUMBER: _ClassVar[int]
    HOSTNAME_FIELD_NUMBER: _ClassVar[int]
    INTERNAL_FIELD_NUMBER: _ClassVar[int]
    MOUNTS_FIELD_NUMBER: _ClassVar[int]
    DEPENDS_ON_FIELD_NUMBER: _ClassVar[int]
    HEALTH_CHECK_FIELD_NUMBER: _ClassVar[int]
    OPEN_STDIN_FIELD_NUMBER: _ClassVar[int]
    NETWORK_OF_FIELD_NUMBER: _ClassVar[int]
    name: str
    image: str
    registry_auth: RegistryAuth
    after_pull: Pull
    pinned_image: bytes
    entrypoint: _containers.RepeatedScalarFieldContainer[str]
    command: _containers.RepeatedScalarFieldContainer[str]
    idle: bool
    env: _containers.ScalarMap[str, str]
    user: str
    working_dir: str
    cpu_millis: int
    cpu_request_millis: int
    memory_mib: int
    memory_request_mib: int
    disk_mib: int
    disk_request_mib: int
    max_processes: int
    networks: _containers.RepeatedScalarFieldContainer[str]
    aliases: _containers.RepeatedScalarFieldContainer[str]
    hostname: str
    internal: bool
    mounts: _containers.RepeatedCompositeFieldContainer[Mount]
    depends_on: _containers.RepeatedCompositeFieldContainer[Dependency]
    health_check: HealthCheck
    open_stdin: bool
    network_of: str
    def __init__(self, name: _Optional[str] = ..., image: _Optional[str] = ..., registry_auth: _Optional[_Union[RegistryAuth, _Mapping]] = ..., after_pull: _Optional[_Union[Pull, _Mapping]] = ..., pinned_image: _Optional[bytes] = ..., entrypoint: _Optional[_Iterable[str]] = ..., command: _Optional[_Iterable[str]] = ..., idle: bool = ..., env: _Optional[_Mapping[str, str]] = ..., user: _Optional[str] = ..., working_dir: _Optional[str] = ..., cpu_millis: _Optional[int] = ..., cpu_request_millis: _Optional[int] = ..., memory_mib: _Optional[int] = ..., memory_request_mib: _Optional[int] = ..., disk_mib: _Optional[int] = ..., disk_request_mib: _Optional[int] = ..., max_processes: _Optional[int] = ..., networks: _Optional[_Iterable[str]] = ..., aliases: _Optional[_Iterable[str]] = ..., hostname: _Optional[str] = ..., internal: bool = ..., mounts: _Optional[_Iterable[_Union[Mount, _Mapping]]] = ..., depends_on: _Optional[_Iterable[_Union[Dependency, _Mapping]]] = ..., health_check: _Optional[_Union[HealthCheck, _Mapping]] = ..., open_stdin: bool = ..., network_of: _Optional[str] = ...) -> None: ...

class Dependency(_message.Message):
    __slots__ = ("service", "condition")
    class Condition(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        started: _ClassVar[Dependency.Condition]
        healthy: _ClassVar[Dependency.Condition]
        succeeded: _ClassVar[Dependency.Condition]
    started: Dependency.Condition
    healthy: Dependency.Condition
    succeeded: Dependency.Condition
    SERVICE_FIELD_NUMBER: _ClassVar[int]
    CONDITION_FIELD_NUMBER: _ClassVar[int]
    service: str
    condition: Dependency.Condition
    def __init__(self, service: _Optional[str] = ..., condition: _Optional[_Union[Dependency.Condition, str]] = ...) -> None: ...

class HealthCheck(_message.Message):
    __slots__ = ("command", "interval_s", "timeout_s", "retries", "start_period_s", "start_interval_s")
    COMMAND_FIELD_NUMBER: _ClassVar[int]
    INTERVAL_S_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_S_FIELD_NUMBER: _ClassVar[int]
    RETRIES_FIELD_NUMBER: _ClassVar[int]
    START_PERIOD_S_FIELD_NUMBER: _ClassVar[int]
    START_INTERVAL_S_FIELD_NUMBER: _ClassVar[int]
    command: _containers.RepeatedScalarFieldContainer[str]
    interval_s: float
    timeout_s: float
    retries: int
    start_period_s: float
    start_interval_s: float
    def __init__(self, command: _Optional[_Iterable[str]] = ..., interval_s: _Optional[float] = ..., timeout_s: _Optional[float] = ..., retries: _Optional[int] = ..., start_period_s: _Optional[float] = ..., start_interval_s: _Optional[float] = ...) -> None: ...

class Volume(_message.Message):
    __slots__ = ("name", "archive")
    NAME_FIELD_NUMBER: _ClassVar[int]
    ARCHIVE_FIELD_NUMBER: _ClassVar[int]
    name: str
    archive: bytes
    def __init__(self, name: _Optional[str] = ..., archive: _Optional[bytes] = ...) -> None: ...

class Mount(_message.Message):
    __slots__ = ("volume", "path", "read_only", "subpath")
    VOLUME_FIELD_NUMBER: _ClassVar[int]
    PATH_FIELD_NUMBER: _ClassVar[int]
    READ_ONLY_FIELD_NUMBER: _ClassVar[int]
    SUBPATH_FIELD_NUMBER: _ClassVar[int]
    volume: str
    path: str
    read_only: bool
    subpath: str
    def __init__(self, volume: _Optional[str] = ..., path: _Optional[str] = ..., read_only: bool = ..., subpath: _Optional[str] = ...) -> None: ...

class StopServiceRequest(_message.Message):
    __slots__ = ("id", "service")
    ID_FIELD_NUMBER: _ClassVar[int]
    SERVICE_FIELD_NUMBER: _ClassVar[int]
    id: str
    service: str
    def __init__(self, id: _Optional[str] = ..., service: _Optional[str] = ...) -> None: ...

class ServiceStatus(_message.Message):
    __slots__ = ("name", "phase", "image_digest", "exit", "stdout", "stderr", "truncated", "memory_kills")
    class Phase(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        waiting: _ClassVar[ServiceStatus.Phase]
        checking: _ClassVar[ServiceStatus.Phase]
        up: _ClassVar[ServiceStatus.Phase]
        ended: _ClassVar[ServiceStatus.Phase]
    waiting: ServiceStatus.Phase
    checking: ServiceStatus.Phase
    up: ServiceStatus.Phase
    ended: ServiceStatus.Phase
    NAME_FIELD_NUMBER: _ClassVar[int]
    PHASE_FIELD_NUMBER: _ClassVar[int]
    IMAGE_DIGEST_FIELD_NUMBER: _ClassVar[int]
    EXIT_FIELD_NUMBER: _ClassVar[int]
    STDOUT_FIELD_NUMBER: _ClassVar[int]
    STDERR_FIELD_NUMBER: _ClassVar[int]
    TRUNCATED_FIELD_NUMBER: _ClassVar[int]
    MEMORY_KILLS_FIELD_NUMBER: _ClassVar[int]
    name: str
    phase: ServiceStatus.Phase
    image_digest: str
    exit: ExecEvent.Exit
    stdout: bytes
    stderr: bytes
    truncated: bool
    memory_kills: int
    def __init__(self, name: _Optional[str] = ..., phase: _Optional[_Union[ServiceStatus.Phase, str]] = ..., image_digest: _Optional[str] = ..., exit: _Optional[_Union[ExecEvent.Exit, _Mapping]] = ..., stdout: _Optional[bytes] = ..., stderr: _Optional[bytes] = ..., truncated: bool = ..., memory_kills: _Optional[int] = ...) -> None: ...

class ReportUnscoredRequest(_message.Message):
    __slots__ = ("run", "counts")
    RUN_FIELD_NUMBER: _ClassVar[int]
    COUNTS_FIELD_NUMBER: _ClassVar[int]
    run: str
    counts: _containers.RepeatedCompositeFieldContainer[Unscored]
    def __init__(self, run: _Optional[str] = ..., counts: _Optional[_Iterable[_Union[Unscored, _Mapping]]] = ...) -> None: ...

class Unscored(_message.Message):
    __slots__ = ("cause", "reruns", "spoiled")
    class Cause(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        other: _ClassVar[Unscored.Cause]
        lost: _ClassVar[Unscored.Cause]
        result_lost: _ClassVar[Unscored.Cause]
        snapshot_lost: _ClassVar[Unscored.Cause]
        evicted: _ClassVar[Unscored.Cause]
        killed: _ClassVar[Unscored.Cause]
        frozen: _ClassVar[Unscored.Cause]
        starved: _ClassVar[Unscored.Cause]
        waited: _ClassVar[Unscored.Cause]
        not_started: _ClassVar[Unscored.Cause]
        memory: _ClassVar[Unscored.Cause]
        download: _ClassVar[Unscored.Cause]
    other: Unscored.Cause
    lost: Unscored.Cause
    result_lost: Unscored.Cause
    snapshot_lost: Unscored.Cause
    evicted: Unscored.Cause
    killed: Unscored.Cause
    frozen: Unscored.Cause
    starved: Unscored.Cause
    waited: Unscored.Cause
    not_started: Unscored.Cause
    memory: Unscored.Cause
    download: Unscored.Cause
    CAUSE_FIELD_NUMBER: _ClassVar[int]
    RERUNS_FIELD_NUMBER: _ClassVar[int]
    SPOILED_FIELD_NUMBER: _ClassVar[int]
    cause: Unscored.Cause
    reruns: int
    spoiled: int
    def __init__(self, cause: _Optional[_Union[Unscored.Cause, str]] = ..., reruns: _Optional[int] = ..., spoiled: _Optional[int] = ...) -> None: ...

class RegistryAuth(_message.Message):
    __slots__ = ("username", "password", "tenant", "if_needed")
    USERNAME_FIELD_NUMBER: _ClassVar[int]
    PASSWORD_FIELD_NUMBER: _ClassVar[int]
    TENANT_FIELD_NUMBER: _ClassVar[int]
    IF_NEEDED_FIELD_NUMBER: _ClassVar[int]
    username: str
    password: str
    tenant: str
    if_needed: bool
    def __init__(self, username: _Optional[str] = ..., password: _Optional[str] = ..., tenant: _Optional[str] = ..., if_needed: bool = ...) -> None: ...

class PrepareImageRequest(_message.Message):
    __slots__ = ("image", "registry_auth", "wait_s", "waited_s")
    IMAGE_FIELD_NUMBER: _ClassVar[int]
    REGISTRY_AUTH_FIELD_NUMBER: _ClassVar[int]
    WAIT_S_FIELD_NUMBER: _ClassVar[int]
    WAITED_S_FIELD_NUMBER: _ClassVar[int]
    image: str
    registry_auth: RegistryAuth
    wait_s: float
    waited_s: float
    def __init__(self, image: _Optional[str] = ..., registry_auth: _Optional[_Union[RegistryAuth, _Mapping]] = ..., wait_s: _Optional[float] = ..., waited_s: _Optional[float] = ...) -> None: ...

class Image(_message.Message):
    __slots__ = ("ready", "digest", "step", "done_bytes", "total_bytes", "config", "name", "pull")
    READY_FIELD_NUMBER: _ClassVar[int]
    DIGEST_FIELD_NUMBER: _ClassVar[int]
    STEP_FIELD_NUMBER: _ClassVar[int]
    DONE_BYTES_FIELD_NUMBER: _ClassVar[int]
    TOTAL_BYTES_FIELD_NUMBER: _ClassVar[int]
    CONFIG_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    PULL_FIELD_NUMBER: _ClassVar[int]
    ready: bool
    digest: str
    step: str
    done_bytes: int
    total_bytes: int
    config: ImageConfig
    name: str
    pull: Pull
    def __init__(self, ready: bool = ..., digest: _Optional[str] = ..., step: _Optional[str] = ..., done_bytes: _Optional[int] = ..., total_bytes: _Optional[int] = ..., config: _Optional[_Union[ImageConfig, _Mapping]] = ..., name: _Optional[str] = ..., pull: _Optional[_Union[Pull, _Mapping]] = ...) -> None: ...

class Pull(_message.Message):
    __slots__ = ("digest", "confirmed_ms")
    DIGEST_FIELD_NUMBER: _ClassVar[int]
    CONFIRMED_MS_FIELD_NUMBER: _ClassVar[int]
    digest: str
    confirmed_ms: int
    def __init__(self, digest: _Optional[str] = ..., confirmed_ms: _Optional[int] = ...) -> None: ...

class ListImagesRequest(_message.Message):
    __slots__ = ("page_token",)
    PAGE_TOKEN_FIELD_NUMBER: _ClassVar[int]
    page_token: str
    def __init__(self, page_token: _Optional[str] = ...) -> None: ...

class ListImagesResponse(_message.Message):
    __slots__ = ("images", "next_page_token")
    IMAGES_FIELD_NUMBER: _ClassVar[int]
    NEXT_PAGE_TOKEN_FIELD_NUMBER: _ClassVar[int]
    images: _containers.RepeatedCompositeFieldContainer[StoredImage]
    next_page_token: str
    def __init__(self, images: _Optional[_Iterable[_Union[StoredImage, _Mapping]]] = ..., next_page_token: _Optional[str] = ...) -> None: ...

class StoredImage(_message.Message):
    __slots__ = ("name", "digest", "stored_bytes", "used_us")
    NAME_FIELD_NUMBER: _ClassVar[int]
    DIGEST_FIELD_NUMBER: _ClassVar[int]
    STORED_BYTES_FIELD_NUMBER: _ClassVar[int]
    USED_US_FIELD_NUMBER: _ClassVar[int]
    name: str
    digest: str
    stored_bytes: int
    used_us: int
    def __init__(self, name: _Optional[str] = ..., digest: _Optional[str] = ..., stored_bytes: _Optional[int] = ..., used_us: _Optional[int] = ...) -> None: ...

class RemoveImageRequest(_message.Message):
    __slots__ = ("image", "registry_auth", "key", "began_us")
    IMAGE_FIELD_NUMBER: _ClassVar[int]
    REGISTRY_AUTH_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    BEGAN_US_FIELD_NUMBER: _ClassVar[int]
    image: str
    registry_auth: RegistryAuth
    key: str
    began_us: int
    def __init__(self, image: _Optional[str] = ..., registry_auth: _Optional[_Union[RegistryAuth, _Mapping]] = ..., key: _Optional[str] = ..., began_us: _Optional[int] = ...) -> None: ...

class ImageConfig(_message.Message):
    __slots__ = ("command", "env", "working_dir", "user", "entrypoint_words", "shell", "on_build", "labels")
    class EnvEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: str
        def __init__(self, key: _Optional[str] = ..., value: _Optional[str] = ...) -> None: ...
    class LabelsEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: str
        def __init__(self, key: _Optional[str] = ..., value: _Optional[str] = ...) -> None: ...
    COMMAND_FIELD_NUMBER: _ClassVar[int]
    ENV_FIELD_NUMBER: _ClassVar[int]
    WORKING_DIR_FIELD_NUMBER: _ClassVar[int]
    USER_FIELD_NUMBER: _ClassVar[int]
    ENTRYPOINT_WORDS_FIELD_NUMBER: _ClassVar[int]
    SHELL_FIELD_NUMBER: _ClassVar[int]
    ON_BUILD_FIELD_NUMBER: _ClassVar[int]
    LABELS_FIELD_NUMBER: _ClassVar[int]
    command: _containers.RepeatedScalarFieldContainer[str]
    env: _containers.ScalarMap[str, str]
    working_dir: str
    user: str
    entrypoint_words: int
    shell: _containers.RepeatedScalarFieldContainer[str]
    on_build: _containers.RepeatedScalarFieldContainer[str]
    labels: _containers.ScalarMap[str, str]
    def __init__(self, command: _Optional[_Iterable[str]] = ..., env: _Optional[_Mapping[str, str]] = ..., working_dir: _Optional[str] = ..., user: _Optional[str] = ..., entrypoint_words: _Optional[int] = ..., shell: _Optional[_Iterable[str]] = ..., on_build: _Optional[_Iterable[str]] = ..., labels: _Optional[_Mapping[str, str]] = ...) -> None: ...

class BuildRequest(_message.Message):
    __slots__ = ("run", "dockerfile", "dockerignore", "build_args", "target", "secrets", "registry_auth", "ask_for_logins", "allow_network", "no_network", "no_cache_key", "cpu_millis", "memory_mib", "disk_mib", "tag", "isolation", "files", "listed", "shown", "waited_s")
    class BuildArgsEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: str
        def __init__(self, key: _Optional[str] = ..., value: _Optional[str] = ...) -> None: ...
    class SecretsEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: bytes
        def __init__(self, key: _Optional[str] = ..., value: _Optional[bytes] = ...) -> None: ...
    class RegistryAuthEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: RegistryAuth
        def __init__(self, key: _Optional[str] = ..., value: _Optional[_Union[RegistryAuth, _Mapping]] = ...) -> None: ...
    class ShownEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: int
        def __init__(self, key: _Optional[str] = ..., value: _Optional[int] = ...) -> None: ...
    RUN_FIELD_NUMBER: _ClassVar[int]
    DOCKERFILE_FIELD_NUMBER: _ClassVar[int]
    DOCKERIGNORE_FIELD_NUMBER: _ClassVar[int]
    BUILD_ARGS_FIELD_NUMBER: _ClassVar[int]
    TARGET_FIELD_NUMBER: _ClassVar[int]
    SECRETS_FIELD_NUMBER: _ClassVar[int]
    REGISTRY_AUTH_FIELD_NUMBER: _ClassVar[int]
    ASK_FOR_LOGINS_FIELD_NUMBER: _ClassVar[int]
    ALLOW_NETWORK_FIELD_NUMBER: _ClassVar[int]
    NO_NETWORK_FIELD_NUMBER: _ClassVar[int]
    NO_CACHE_KEY_FIELD_NUMBER: _ClassVar[int]
    CPU_MILLIS_FIELD_NUMBER: _ClassVar[int]
    MEMORY_MIB_FIELD_NUMBER: _ClassVar[int]
    DISK_MIB_FIELD_NUMBER: _ClassVar[int]
    TAG_FIELD_NUMBER: _ClassVar[int]
    ISOLATION_FIELD_NUMBER: _ClassVar[int]
    FILES_FIELD_NUMBER: _ClassVar[int]
    LISTED_FIELD_NUMBER: _ClassVar[int]
    SHOWN_FIELD_NUMBER: _ClassVar[int]
    WAITED_S_FIELD_NUMBER: _ClassVar[int]
    run: str
    dockerfile: bytes
    dockerignore: bytes
    build_args: _containers.ScalarMap[str, str]
    target: str
    secrets: _containers.ScalarMap[str, bytes]
    registry_auth: _containers.MessageMap[str, RegistryAuth]
    ask_for_logins: bool
    allow_network: _containers.RepeatedScalarFieldContainer[str]
    no_network: bool
    no_cache_key: str
    cpu_millis: int
    memory_mib: int
    disk_mib: int
    tag: str
    isolation: str
    files: _containers.RepeatedCompositeFieldContainer[ContextFile]
    listed: _containers.RepeatedScalarFieldContainer[bytes]
    shown: _containers.ScalarMap[str, int]
    waited_s: float
    def __init__(self, run: _Optional[str] = ..., dockerfile: _Optional[bytes] = ..., dockerignore: _Optional[bytes] = ..., build_args: _Optional[_Mapping[str, str]] = ..., target: _Optional[str] = ..., secrets: _Optional[_Mapping[str, bytes]] = ..., registry_auth: _Optional[_Mapping[str, RegistryAuth]] = ..., ask_for_logins: bool = ..., allow_network: _Optional[_Iterable[str]] = ..., no_network: bool = ..., no_cache_key: _Optional[str] = ..., cpu_millis: _Optional[int] = ..., memory_mib: _Optional[int] = ..., disk_mib: _Optional[int] = ..., tag: _Optional[str] = ..., isolation: _Optional[str] = ..., files: _Optional[_Iterable[_Union[ContextFile, _Mapping]]] = ..., listed: _Optional[_Iterable[bytes]] = ..., shown: _Optional[_Mapping[str, int]] = ..., waited_s: _Optional[float] = ...) -> None: ...

class ContextFile(_message.Message):
    __slots__ = ("path", "mode", "size", "modified_ns", "target", "sha256")
    PATH_FIELD_NUMBER: _ClassVar[int]
    MODE_FIELD_NUMBER: _ClassVar[int]
    SIZE_FIELD_NUMBER: _ClassVar[int]
    MODIFIED_NS_FIELD_NUMBER: _ClassVar[int]
    TARGET_FIELD_NUMBER: _ClassVar[int]
    SHA256_FIELD_NUMBER: _ClassVar[int]
    path: bytes
    mode: int
    size: int
    modified_ns: int
    target: bytes
    sha256: bytes
    def __init__(self, path: _Optional[bytes] = ..., mode: _Optional[int] = ..., size: _Optional[int] = ..., modified_ns: _Optional[int] = ..., target: _Optional[bytes] = ..., sha256: _Optional[bytes] = ...) -> None: ...

class BuildEvent(_message.Message):
    __slots__ = ("text", "log", "end", "image", "failure", "need")
    TEXT_FIELD_NUMBER: _ClassVar[int]
    LOG_FIELD_NUMBER: _ClassVar[int]
    END_FIELD_NUMBER: _ClassVar[int]
    IMAGE_FIELD_NUMBER: _ClassVar[int]
    FAILURE_FIELD_NUMBER: _ClassVar[int]
    NEED_FIELD_NUMBER: _ClassVar[int]
    text: bytes
    log: str
    end: int
    image: str
    failure: BuildFailure
    need: BuildNeed
    def __init__(self, text: _Optional[bytes] = ..., log: _Optional[str] = ..., end: _Optional[int] = ..., image: _Optional[str] = ..., failure: _Optional[_Union[BuildFailure, _Mapping]] = ..., need: _Optional[_Union[BuildNeed, _Mapping]] = ...) -> None: ...

class BuildFailure(_message.Message):
    __slots__ = ("line", "message", "exit", "output")
    LINE_FIELD_NUMBER: _ClassVar[int]
    MESSAGE_FIELD_NUMBER: _ClassVar[int]
    EXIT_FIELD_NUMBER: _ClassVar[int]
    OUTPUT_FIELD_NUMBER: _ClassVar[int]
    line: int
    message: str
    exit: ExecEvent.Exit
    output: bytes
    def __init__(self, line: _Optional[int] = ..., message: _Optional[str] = ..., exit: _Optional[_Union[ExecEvent.Exit, _Mapping]] = ..., output: _Optional[bytes] = ...) -> None: ...

class BuildNeed(_message.Message):
    __slots__ = ("list", "hash", "upload", "look_ahead_files", "look_ahead_skips", "login")
    LIST_FIELD_NUMBER: _ClassVar[int]
    HASH_FIELD_NUMBER: _ClassVar[int]
    UPLOAD_FIELD_NUMBER: _ClassVar[int]
    LOOK_AHEAD_FILES_FIELD_NUMBER: _ClassVar[int]
    LOOK_AHEAD_SKIPS_FIELD_NUMBER: _ClassVar[int]
    LOGIN_FIELD_NUMBER: _ClassVar[int]
    list: _containers.RepeatedScalarFieldContainer[bytes]
    hash: _containers.RepeatedScalarFieldContainer[bytes]
    upload: _containers.RepeatedCompositeFieldContainer[BuildPiece]
    look_ahead_files: int
    look_ahead_skips: _containers.RepeatedScalarFieldContainer[bytes]
    login: str
    def __init__(self, list: _Optional[_Iterable[bytes]] = ..., hash: _Optional[_Iterable[bytes]] = ..., upload: _Optional[_Iterable[_Union[BuildPiece, _Mapping]]] = ..., look_ahead_files: _Optional[int] = ..., look_ahead_skips: _Optional[_Iterable[bytes]] = ..., login: _Optional[str] = ...) -> None: ...

class BuildPiece(_message.Message):
    __slots__ = ("name", "parts")
    class Part(_message.Message):
        __slots__ = ("path", "offset", "size")
        PATH_FIELD_NUMBER: _ClassVar[int]
        OFFSET_FIELD_NUMBER: _ClassVar[int]
        SIZE_FIELD_NUMBER: _ClassVar[int]
        path: bytes
        offset: int
        size: int
        def __init__(self, path: _Optional[bytes] = ..., offset: _Optional[int] = ..., size: _Optional[int] = ...) -> None: ...
    NAME_FIELD_NUMBER: _ClassVar[int]
    PARTS_FIELD_NUMBER: _ClassVar[int]
    name: str
    parts: _containers.RepeatedCompositeFieldContainer[BuildPiece.Part]
    def __init__(self, name: _Optional[str] = ..., parts: _Optional[_Iterable[_Union[BuildPiece.Part, _Mapping]]] = ...) -> None: ...

class UploadBuildPieceRequest(_message.Message):
    __slots__ = ("run", "name", "data")
    RUN_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    DATA_FIELD_NUMBER: _ClassVar[int]
    run: str
    name: str
    data: bytes
    def __init__(self, run: _Optional[str] = ..., name: _Optional[str] = ..., data: _Optional[bytes] = ...) -> None: ...

class CreateSnapshotRequest(_message.Message):
    __slots__ = ("id", "key", "keep_s", "as_template", "end")
    ID_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    KEEP_S_FIELD_NUMBER: _ClassVar[int]
    AS_TEMPLATE_FIELD_NUMBER: _ClassVar[int]
    END_FIELD_NUMBER: _ClassVar[int]
    id: str
    key: str
    keep_s: float
    as_template: bool
    end: bool
    def __init__(self, id: _Optional[str] = ..., key: _Optional[str] = ..., keep_s: _Optional[float] = ..., as_template: bool = ..., end: bool = ...) -> None: ...

class GetSnapshotRequest(_message.Message):
    __slots__ = ("image", "wait_s")
    IMAGE_FIELD_NUMBER: _ClassVar[int]
    WAIT_S_FIELD_NUMBER: _ClassVar[int]
    image: str
    wait_s: float
    def __init__(self, image: _Optional[str] = ..., wait_s: _Optional[float] = ...) -> None: ...

class ListSnapshotsRequest(_message.Message):
    __slots__ = ("sandbox", "page_token")
    SANDBOX_FIELD_NUMBER: _ClassVar[int]
    PAGE_TOKEN_FIELD_NUMBER: _ClassVar[int]
    sandbox: str
    page_token: str
    def __init__(self, sandbox: _Optional[str] = ..., page_token: _Optional[str] = ...) -> None: ...

class ListSnapshotsResponse(_message.Message):
    __slots__ = ("snapshots", "next_page_token")
    SNAPSHOTS_FIELD_NUMBER: _ClassVar[int]
    NEXT_PAGE_TOKEN_FIELD_NUMBER: _ClassVar[int]
    snapshots: _containers.RepeatedCompositeFieldContainer[Snapshot]
    next_page_token: str
    def __init__(self, snapshots: _Optional[_Iterable[_Union[Snapshot, _Mapping]]] = ..., next_page_token: _Optional[str] = ...) -> None: ...

class Snapshot(_message.Message):
    __slots__ = ("image", "state", "sandbox", "digest", "expires_us", "error", "fork")
    class State(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        state_unspecified: _ClassVar[Snapshot.State]
        pending: _ClassVar[Snapshot.State]
        stored: _ClassVar[Snapshot.State]
        lost: _ClassVar[Snapshot.State]
    state_unspecified: Snapshot.State
    pending: Snapshot.State
    stored: Snapshot.State
    lost: Snapshot.State
    IMAGE_FIELD_NUMBER: _ClassVar[int]
    STATE_FIELD_NUMBER: _ClassVar[int]
    SANDBOX_FIELD_NUMBER: _ClassVar[int]
    DIGEST_FIELD_NUMBER: _ClassVar[int]
    EXPIRES_US_FIELD_NUMBER: _ClassVar[int]
    ERROR_FIELD_NUMBER: _ClassVar[int]
    FORK_FIELD_NUMBER: _ClassVar[int]
    image: str
    state: Snapshot.State
    sandbox: str
    digest: str
    expires_us: int
    error: Error
    fork: CreateRequest
    def __init__(self, image: _Optional[str] = ..., state: _Optional[_Union[Snapshot.State, str]] = ..., sandbox: _Optional[str] = ..., digest: _Optional[str] = ..., expires_us: _Optional[int] = ..., error: _Optional[_Union[Error, _Mapping]] = ..., fork: _Optional[_Union[CreateRequest, _Mapping]] = ...) -> None: ...

class Sandbox(_message.Message):
    __slots__ = ("id", "worker", "state", "stale", "run", "exit_code", "reason", "result_stored", "result_lost", "labels", "eviction", "notice", "paused")
    class LabelsEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: str
        def __init__(self, key: _Optional[str] = ..., value: _Optional[str] = ...) -> None: ...
    ID_FIELD_NUMBER: _ClassVar[int]
    WORKER_FIELD_NUMBER: _ClassVar[int]
    STATE_FIELD_NUMBER: _ClassVar[int]
    STALE_FIELD_NUMBER: _ClassVar[int]
    RUN_FIELD_NUMBER: _ClassVar[int]
    EXIT_CODE_FIELD_NUMBER: _ClassVar[int]
    REASON_FIELD_NUMBER: _ClassVar[int]
    RESULT_STORED_FIELD_NUMBER: _ClassVar[int]
    RESULT_LOST_FIELD_NUMBER: _ClassVar[int]
    LABELS_FIELD_NUMBER: _ClassVar[int]
    EVICTION_FIELD_NUMBER: _ClassVar[int]
    NOTICE_FIELD_NUMBER: _ClassVar[int]
    PAUSED_FIELD_NUMBER: _ClassVar[int]
    id: str
    worker: str
    state: State
    stale: bool
    run: str
    exit_code: int
    reason: Reason
    result_stored: bool
    result_lost: bool
    labels: _containers.ScalarMap[str, str]
    eviction: Eviction
    notice: Notice
    paused: bool
    def __init__(self, id: _Optional[str] = ..., worker: _Optional[str] = ..., state: _Optional[_Union[State, str]] = ..., stale: bool = ..., run: _Optional[str] = ..., exit_code: _Optional[int] = ..., reason: _Optional[_Union[Reason, str]] = ..., result_stored: bool = ..., result_lost: bool = ..., labels: _Optional[_Mapping[str, str]] = ..., eviction: _Optional[_Union[Eviction, _Mapping]] = ..., notice: _Optional[_Union[Notice, _Mapping]] = ..., paused: bool = ...) -> None: ...

class CreateBatchRequest(_message.Message):
    __slots__ = ("requests", "void", "date")
    REQUESTS_FIELD_NUMBER: _ClassVar[int]
    VOID_FIELD_NUMBER: _ClassVar[int]
    DATE_FIELD_NUMBER: _ClassVar[int]
    requests: _containers.RepeatedCompositeFieldContainer[CreateRequest]
    void: bool
    date: Date
    def __init__(self, requests: _Optional[_Iterable[_Union[CreateRequest, _Mapping]]] = ..., void: bool = ..., date: _Optional[_Union[Date, _Mapping]] = ...) -> None: ...

class Date(_message.Message):
    __slots__ = ("sent_us", "good_for_s")
    SENT_US_FIELD_NUMBER: _ClassVar[int]
    GOOD_FOR_S_FIELD_NUMBER: _ClassVar[int]
    sent_us: int
    good_for_s: float
    def __init__(self, sent_us: _Optional[int] = ..., good_for_s: _Optional[float] = ...) -> None: ...

class Answer(_message.Message):
    __slots__ = ("sandbox", "error", "attempts")
    SANDBOX_FIELD_NUMBER: _ClassVar[int]
    ERROR_FIELD_NUMBER: _ClassVar[int]
    ATTEMPTS_FIELD_NUMBER: _ClassVar[int]
    sandbox: Sandbox
    error: Error
    attempts: int
    def __init__(self, sandbox: _Optional[_Union[Sandbox, _Mapping]] = ..., error: _Optional[_Union[Error, _Mapping]] = ..., attempts: _Optional[int] = ...) -> None: ...

class Answers(_message.Message):
    __slots__ = ("answers", "cells", "workers_silent", "tag_secret", "missing", "worker_responded", "schedulers")
    ANSWERS_FIELD_NUMBER: _ClassVar[int]
    CELLS_FIELD_NUMBER: _ClassVar[int]
    WORKERS_SILENT_FIELD_NUMBER: _ClassVar[int]
    TAG_SECRET_FIELD_NUMBER: _ClassVar[int]
    MISSING_FIELD_NUMBER: _ClassVar[int]
    WORKER_RESPONDED_FIELD_NUMBER: _ClassVar[int]
    SCHEDULERS_FIELD_NUMBER: _ClassVar[int]
    answers: _containers.RepeatedCompositeFieldContainer[Answer]
    cells: int
    workers_silent: bool
    tag_secret: bytes
    missing: Missing
    worker_responded: bool
    schedulers: Schedulers
    def __init__(self, answers: _Optional[_Iterable[_Union[Answer, _Mapping]]] = ..., cells: _Optional[int] = ..., workers_silent: bool = ..., tag_secret: _Optional[bytes] = ..., missing: _Optional[_Union[Missing, _Mapping]] = ..., worker_responded: bool = ..., schedulers: _Optional[_Union[Schedulers, _Mapping]] = ...) -> None: ...

class Schedulers(_message.Message):
    __slots__ = ("addresses",)
    ADDRESSES_FIELD_NUMBER: _ClassVar[int]
    addresses: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, addresses: _Optional[_Iterable[str]] = ...) -> None: ...

class SomeAnswers(_message.Message):
    __slots__ = ("indexes", "answers")
    INDEXES_FIELD_NUMBER: _ClassVar[int]
    ANSWERS_FIELD_NUMBER: _ClassVar[int]
    indexes: _containers.RepeatedScalarFieldContainer[int]
    answers: _containers.RepeatedCompositeFieldContainer[Answer]
    def __init__(self, indexes: _Optional[_Iterable[int]] = ..., answers: _Optional[_Iterable[_Union[Answer, _Mapping]]] = ...) -> None: ...

class SandboxRequest(_message.Message):
    __slots__ = ("id",)
    ID_FIELD_NUMBER: _ClassVar[int]
    id: str
    def __init__(self, id: _Optional[str] = ...) -> None: ...

class GetBatchRequest(_message.Message):
    __slots__ = ("ids", "with_tag_secret", "ask_worker")
    IDS_FIELD_NUMBER: _ClassVar[int]
    WITH_TAG_SECRET_FIELD_NUMBER: _ClassVar[int]
    ASK_WORKER_FIELD_NUMBER: _ClassVar[int]
    ids: _containers.RepeatedScalarFieldContainer[str]
    with_tag_secret: bool
    ask_worker: bool
    def __init__(self, ids: _Optional[_Iterable[str]] = ..., with_tag_secret: bool = ..., ask_worker: bool = ...) -> None: ...

class WaitRequest(_message.Message):
    __slots__ = ("id", "wait_s")
    ID_FIELD_NUMBER: _ClassVar[int]
    WAIT_S_FIELD_NUMBER: _ClassVar[int]
    id: str
    wait_s: float
    def __init__(self, id: _Optional[str] = ..., wait_s: _Optional[float] = ...) -> None: ...

class Result(_message.Message):
    __slots__ = ("id", "exit_code", "reason", "stdout", "stderr", "files", "truncated", "run", "key", "labels", "accepted_us", "started_us", "ended_us", "unread_files", "tag", "image_digest", "snapshot", "usage", "refused_destinations", "cold_reason", "worker", "commands", "unscorable", "services")
    class LabelsEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: str
        def __init__(self, key: _Optional[str] = ..., value: _Optional[str] = ...) -> None: ...
    ID_FIELD_NUMBER: _ClassVar[int]
    EXIT_CODE_FIELD_NUMBER: _ClassVar[int]
    REASON_FIELD_NUMBER: _ClassVar[int]
    STDOUT_FIELD_NUMBER: _ClassVar[int]
    STDERR_FIELD_NUMBER: _ClassVar[int]
    FILES_FIELD_NUMBER: _ClassVar[int]
    TRUNCATED_FIELD_NUMBER: _ClassVar[int]
    RUN_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    LABELS_FIELD_NUMBER: _ClassVar[int]
    ACCEPTED_US_FIELD_NUMBER: _ClassVar[int]
    STARTED_US_FIELD_NUMBER: _ClassVar[int]
    ENDED_US_FIELD_NUMBER: _ClassVar[int]
    UNREAD_FILES_FIELD_NUMBER: _ClassVar[int]
    TAG_FIELD_NUMBER: _ClassVar[int]
    IMAGE_DIGEST_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    USAGE_FIELD_NUMBER: _ClassVar[int]
    REFUSED_DESTINATIONS_FIELD_NUMBER: _ClassVar[int]
    COLD_REASON_FIELD_NUMBER: _ClassVar[int]
    WORKER_FIELD_NUMBER: _ClassVar[int]
    COMMANDS_FIELD_NUMBER: _ClassVar[int]
    UNSCORABLE_FIELD_NUMBER: _ClassVar[int]
    SERVICES_FIELD_NUMBER: _ClassVar[int]
    id: str
    exit_code: int
    reason: Reason
    stdout: bytes
    stderr: bytes
    files: _containers.RepeatedCompositeFieldContainer[File]
    truncated: bool
    run: str
    key: str
    labels: _containers.ScalarMap[str, str]
    accepted_us: int
    started_us: int
    ended_us: int
    unread_files: _containers.RepeatedCompositeFieldContainer[UnreadFile]
    tag: bytes
    image_digest: str
    snapshot: str
    usage: Usage
    refused_destinations: _containers.RepeatedScalarFieldContainer[str]
    cold_reason: str
    worker: str
    commands: _containers.RepeatedCompositeFieldContainer[CommandRecord]
    unscorable: str
    services: _containers.RepeatedCompositeFieldContainer[ServiceStatus]
    def __init__(self, id: _Optional[str] = ..., exit_code: _Optional[int] = ..., reason: _Optional[_Union[Reason, str]] = ..., stdout: _Optional[bytes] = ..., stderr: _Optional[bytes] = ..., files: _Optional[_Iterable[_Union[File, _Mapping]]] = ..., truncated: bool = ..., run: _Optional[str] = ..., key: _Optional[str] = ..., labels: _Optional[_Mapping[str, str]] = ..., accepted_us: _Optional[int] = ..., started_us: _Optional[int] = ..., ended_us: _Optional[int] = ..., unread_files: _Optional[_Iterable[_Union[UnreadFile, _Mapping]]] = ..., tag: _Optional[bytes] = ..., image_digest: _Optional[str] = ..., snapshot: _Optional[str] = ..., usage: _Optional[_Union[Usage, _Mapping]] = ..., refused_destinations: _Optional[_Iterable[str]] = ..., cold_reason: _Optional[str] = ..., worker: _Optional[str] = ..., commands: _Optional[_Iterable[_Union[CommandRecord, _Mapping]]] = ..., unscorable: _Optional[str] = ..., services: _Optional[_Iterable[_Union[ServiceStatus, _Mapping]]] = ...) -> None: ...

class Usage(_message.Message):
    __slots__ = ("cpu_s", "peak_memory_mib", "stalled_s", "frozen_s", "starved", "queued_s")
    CPU_S_FIELD_NUMBER: _ClassVar[int]
    PEAK_MEMORY_MIB_FIELD_NUMBER: _ClassVar[int]
    STALLED_S_FIELD_NUMBER: _ClassVar[int]
    FROZEN_S_FIELD_NUMBER: _ClassVar[int]
    STARVED_FIELD_NUMBER: _ClassVar[int]
    QUEUED_S_FIELD_NUMBER: _ClassVar[int]
    cpu_s: float
    peak_memory_mib: float
    stalled_s: float
    frozen_s: float
    starved: bool
    queued_s: float
    def __init__(self, cpu_s: _Optional[float] = ..., peak_memory_mib: _Optional[float] = ..., stalled_s: _Optional[float] = ..., frozen_s: _Optional[float] = ..., starved: bool = ..., queued_s: _Optional[float] = ...) -> None: ...

class UnreadFile(_message.Message):
    __slots__ = ("path", "error")
    PATH_FIELD_NUMBER: _ClassVar[int]
    ERROR_FIELD_NUMBER: _ClassVar[int]
    path: str
    error: str
    def __init__(self, path: _Optional[str] = ..., error: _Optional[str] = ...) -> None: ...

class ExecRequest(_message.Message):
    __slots__ = ("id", "command", "env", "stdin", "cwd", "timeout_s", "cpu_time_s", "key", "offset", "open_stdin", "terminal", "drop_unread", "follower", "call", "user", "output_is_verdict", "kill_scope", "background", "service", "shown_as")
    class KillScope(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        session: _ClassVar[ExecRequest.KillScope]
        process: _ClassVar[ExecRequest.KillScope]
        descendants: _ClassVar[ExecRequest.KillScope]
    session: ExecRequest.KillScope
    process: ExecRequest.KillScope
    descendants: ExecRequest.KillScope
    class EnvEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: str
        def __init__(self, key: _Optional[str] = ..., value: _Optional[str] = ...) -> None: ...
    ID_FIELD_NUMBER: _ClassVar[int]
    COMMAND_FIELD_NUMBER: _ClassVar[int]
    ENV_FIELD_NUMBER: _ClassVar[int]
    STDIN_FIELD_NUMBER: _ClassVar[int]
    CWD_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_S_FIELD_NUMBER: _ClassVar[int]
    CPU_TIME_S_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    OFFSET_FIELD_NUMBER: _ClassVar[int]
    OPEN_STDIN_FIELD_NUMBER: _ClassVar[int]
    TERMINAL_FIELD_NUMBER: _ClassVar[int]
    DROP_UNREAD_FIELD_NUMBER: _ClassVar[int]
    FOLLOWER_FIELD_NUMBER: _ClassVar[int]
    CALL_FIELD_NUMBER: _ClassVar[int]
    USER_FIELD_NUMBER: _ClassVar[int]
    OUTPUT_IS_VERDICT_FIELD_NUMBER: _ClassVar[int]
    KILL_SCOPE_FIELD_NUMBER: _ClassVar[int]
    BACKGROUND_FIELD_NUMBER: _ClassVar[int]
    SERVICE_FIELD_NUMBER: _ClassVar[int]
    SHOWN_AS_FIELD_NUMBER: _ClassVar[int]
    id: str
    command: _containers.RepeatedScalarFieldContainer[str]
    env: _containers.ScalarMap[str, str]
    stdin: bytes
    cwd: str
    timeout_s: float
    cpu_time_s: float
    key: str
    offset: int
    open_stdin: bool
    terminal: Terminal
    drop_unread: bool
    follower: str
    call: CallID
    user: str
    output_is_verdict: bool
    kill_scope: ExecRequest.KillScope
    background: bool
    service: str
    shown_as: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, id: _Optional[str] = ..., command: _Optional[_Iterable[str]] = ..., env: _Optional[_Mapping[str, str]] = ..., stdin: _Optional[bytes] = ..., cwd: _Optional[str] = ..., timeout_s: _Optional[float] = ..., cpu_time_s: _Optional[float] = ..., key: _Optional[str] = ..., offset: _Optional[int] = ..., open_stdin: bool = ..., terminal: _Optional[_Union[Terminal, _Mapping]] = ..., drop_unread: bool = ..., follower: _Optional[str] = ..., call: _Optional[_Union[CallID, _Mapping]] = ..., user: _Optional[str] = ..., output_is_verdict: bool = ..., kill_scope: _Optional[_Union[ExecRequest.KillScope, str]] = ..., background: bool = ..., service: _Optional[str] = ..., shown_as: _Optional[_Iterable[str]] = ...) -> None: ...

class Terminal(_message.Message):
    __slots__ = ("rows", "columns")
    ROWS_FIELD_NUMBER: _ClassVar[int]
    COLUMNS_FIELD_NUMBER: _ClassVar[int]
    rows: int
    columns: int
    def __init__(self, rows: _Optional[int] = ..., columns: _Optional[int] = ...) -> None: ...

class ExecEvent(_message.Message):
    __slots__ = ("stdout", "stderr", "exit", "attached")
    class Exit(_message.Message):
        __slots__ = ("exit_code", "reason", "usage", "memory_kills", "unscorable")
        EXIT_CODE_FIELD_NUMBER: _ClassVar[int]
        REASON_FIELD_NUMBER: _ClassVar[int]
        USAGE_FIELD_NUMBER: _ClassVar[int]
        MEMORY_KILLS_FIELD_NUMBER: _ClassVar[int]
        UNSCORABLE_FIELD_NUMBER: _ClassVar[int]
        exit_code: int
        reason: Reason
        usage: Usage
        memory_kills: int
        unscorable: str
        def __init__(self, exit_code: _Optional[int] = ..., reason: _Optional[_Union[Reason, str]] = ..., usage: _Optional[_Union[Usage, _Mapping]] = ..., memory_kills: _Optional[int] = ..., unscorable: _Optional[str] = ...) -> None: ...
    class Attached(_message.Message):
        __slots__ = ("pid", "offset")
        PID_FIELD_NUMBER: _ClassVar[int]
        OFFSET_FIELD_NUMBER: _ClassVar[int]
        pid: int
        offset: int
        def __init__(self, pid: _Optional[int] = ..., offset: _Optional[int] = ...) -> None: ...
    STDOUT_FIELD_NUMBER: _ClassVar[int]
    STDERR_FIELD_NUMBER: _ClassVar[int]
    EXIT_FIELD_NUMBER: _ClassVar[int]
    ATTACHED_FIELD_NUMBER: _ClassVar[int]
    stdout: bytes
    stderr: bytes
    exit: ExecEvent.Exit
    attached: ExecEvent.Attached
    def __init__(self, stdout: _Optional[bytes] = ..., stderr: _Optional[bytes] = ..., exit: _Optional[_Union[ExecEvent.Exit, _Mapping]] = ..., attached: _Optional[_Union[ExecEvent.Attached, _Mapping]] = ...) -> None: ...

class AttachExecRequest(_message.Message):
    __slots__ = ("id", "key", "offset", "from_end", "follower", "unfollow")
    ID_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    OFFSET_FIELD_NUMBER: _ClassVar[int]
    FROM_END_FIELD_NUMBER: _ClassVar[int]
    FOLLOWER_FIELD_NUMBER: _ClassVar[int]
    UNFOLLOW_FIELD_NUMBER: _ClassVar[int]
    id: str
    key: str
    offset: int
    from_end: bool
    follower: str
    unfollow: bool
    def __init__(self, id: _Optional[str] = ..., key: _Optional[str] = ..., offset: _Optional[int] = ..., from_end: bool = ..., follower: _Optional[str] = ..., unfollow: bool = ...) -> None: ...

class CallID(_message.Message):
    __slots__ = ("session", "number")
    SESSION_FIELD_NUMBER: _ClassVar[int]
    NUMBER_FIELD_NUMBER: _ClassVar[int]
    session: str
    number: int
    def __init__(self, session: _Optional[str] = ..., number: _Optional[int] = ...) -> None: ...

class AbandonCallRequest(_message.Message):
    __slots__ = ("id", "call")
    ID_FIELD_NUMBER: _ClassVar[int]
    CALL_FIELD_NUMBER: _ClassVar[int]
    id: str
    call: CallID
    def __init__(self, id: _Optional[str] = ..., call: _Optional[_Union[CallID, _Mapping]] = ...) -> None: ...

class WriteStdinRequest(_message.Message):
    __slots__ = ("id", "key", "data", "offset", "close", "call", "starter")
    ID_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    DATA_FIELD_NUMBER: _ClassVar[int]
    OFFSET_FIELD_NUMBER: _ClassVar[int]
    CLOSE_FIELD_NUMBER: _ClassVar[int]
    CALL_FIELD_NUMBER: _ClassVar[int]
    STARTER_FIELD_NUMBER: _ClassVar[int]
    id: str
    key: str
    data: bytes
    offset: int
    close: bool
    call: CallID
    starter: str
    def __init__(self, id: _Optional[str] = ..., key: _Optional[str] = ..., data: _Optional[bytes] = ..., offset: _Optional[int] = ..., close: bool = ..., call: _Optional[_Union[CallID, _Mapping]] = ..., starter: _Optional[str] = ...) -> None: ...

class WriteStdinResponse(_message.Message):
    __slots__ = ("offset", "unwritten")
    OFFSET_FIELD_NUMBER: _ClassVar[int]
    UNWRITTEN_FIELD_NUMBER: _ClassVar[int]
    offset: int
    unwritten: int
    def __init__(self, offset: _Optional[int] = ..., unwritten: _Optional[int] = ...) -> None: ...

class SignalExecRequest(_message.Message):
    __slots__ = ("id", "key", "signal", "call", "cancel")
    ID_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    SIGNAL_FIELD_NUMBER: _ClassVar[int]
    CALL_FIELD_NUMBER: _ClassVar[int]
    CANCEL_FIELD_NUMBER: _ClassVar[int]
    id: str
    key: str
    signal: int
    call: CallID
    cancel: bool
    def __init__(self, id: _Optional[str] = ..., key: _Optional[str] = ..., signal: _Optional[int] = ..., call: _Optional[_Union[CallID, _Mapping]] = ..., cancel: bool = ...) -> None: ...

class ResizeTerminalRequest(_message.Message):
    __slots__ = ("id", "key", "terminal", "call")
    ID_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    TERMINAL_FIELD_NUMBER: _ClassVar[int]
    CALL_FIELD_NUMBER: _ClassVar[int]
    id: str
    key: str
    terminal: Terminal
    call: CallID
    def __init__(self, id: _Optional[str] = ..., key: _Optional[str] = ..., terminal: _Optional[_Union[Terminal, _Mapping]] = ..., call: _Optional[_Union[CallID, _Mapping]] = ...) -> None: ...

class CommandRecord(_message.Message):
    __slots__ = ("number", "command", "started_us", "ended_us", "exit", "last_output", "output_dropped")
    NUMBER_FIELD_NUMBER: _ClassVar[int]
    COMMAND_FIELD_NUMBER: _ClassVar[int]
    STARTED_US_FIELD_NUMBER: _ClassVar[int]
    ENDED_US_FIELD_NUMBER: _ClassVar[int]
    EXIT_FIELD_NUMBER: _ClassVar[int]
    LAST_OUTPUT_FIELD_NUMBER: _ClassVar[int]
    OUTPUT_DROPPED_FIELD_NUMBER: _ClassVar[int]
    number: int
    command: _containers.RepeatedScalarFieldContainer[str]
    started_us: int
    ended_us: int
    exit: ExecEvent.Exit
    last_output: bytes
    output_dropped: bool
    def __init__(self, number: _Optional[int] = ..., command: _Optional[_Iterable[str]] = ..., started_us: _Optional[int] = ..., ended_us: _Optional[int] = ..., exit: _Optional[_Union[ExecEvent.Exit, _Mapping]] = ..., last_output: _Optional[bytes] = ..., output_dropped: bool = ...) -> None: ...

class SetNetworkRequest(_message.Message):
    __slots__ = ("id", "allow_network", "call", "if_version")
    ID_FIELD_NUMBER: _ClassVar[int]
    ALLOW_NETWORK_FIELD_NUMBER: _ClassVar[int]
    CALL_FIELD_NUMBER: _ClassVar[int]
    IF_VERSION_FIELD_NUMBER: _ClassVar[int]
    id: str
    allow_network: _containers.RepeatedScalarFieldContainer[str]
    call: CallID
    if_version: int
    def __init__(self, id: _Optional[str] = ..., allow_network: _Optional[_Iterable[str]] = ..., call: _Optional[_Union[CallID, _Mapping]] = ..., if_version: _Optional[int] = ...) -> None: ...

class Network(_message.Message):
    __slots__ = ("allow_network", "version", "refused_destinations")
    ALLOW_NETWORK_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    REFUSED_DESTINATIONS_FIELD_NUMBER: _ClassVar[int]
    allow_network: _containers.RepeatedScalarFieldContainer[str]
    version: int
    refused_destinations: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, allow_network: _Optional[_Iterable[str]] = ..., version: _Optional[int] = ..., refused_destinations: _Optional[_Iterable[str]] = ...) -> None: ...

class SetTimeoutRequest(_message.Message):
    __slots__ = ("id", "timeout_s", "call")
    ID_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_S_FIELD_NUMBER: _ClassVar[int]
    CALL_FIELD_NUMBER: _ClassVar[int]
    id: str
    timeout_s: float
    call: CallID
    def __init__(self, id: _Optional[str] = ..., timeout_s: _Optional[float] = ..., call: _Optional[_Union[CallID, _Mapping]] = ...) -> None: ...

class SetCpuRequestRequest(_message.Message):
    __slots__ = ("id", "cpu_request_millis", "call")
    ID_FIELD_NUMBER: _ClassVar[int]
    CPU_REQUEST_MILLIS_FIELD_NUMBER: _ClassVar[int]
    CALL_FIELD_NUMBER: _ClassVar[int]
    id: str
    cpu_request_millis: int
    call: CallID
    def __init__(self, id: _Optional[str] = ..., cpu_request_millis: _Optional[int] = ..., call: _Optional[_Union[CallID, _Mapping]] = ...) -> None: ...

class Details(_message.Message):
    __slots__ = ("started_us", "deadline_us", "cpu_millis", "memory_mib", "commands", "entrypoint", "network", "paused", "pause_calls", "cpu_request_millis", "full_cpu_request_millis", "awaited_cpu_request_millis", "usage", "memory_kills", "tag", "services", "isolation")
    class Command(_message.Message):
        __slots__ = ("key", "pid", "command", "cwd", "terminal", "elapsed_s")
        KEY_FIELD_NUMBER: _ClassVar[int]
        PID_FIELD_NUMBER: _ClassVar[int]
        COMMAND_FIELD_NUMBER: _ClassVar[int]
        CWD_FIELD_NUMBER: _ClassVar[int]
        TERMINAL_FIELD_NUMBER: _ClassVar[int]
        ELAPSED_S_FIELD_NUMBER: _ClassVar[int]
        key: str
        pid: int
        command: _containers.RepeatedScalarFieldContainer[str]
        cwd: str
        terminal: bool
        elapsed_s: float
        def __init__(self, key: _Optional[str] = ..., pid: _Optional[int] = ..., command: _Optional[_Iterable[str]] = ..., cwd: _Optional[str] = ..., terminal: bool = ..., elapsed_s: _Optional[float] = ...) -> None: ...
    STARTED_US_FIELD_NUMBER: _ClassVar[int]
    DEADLINE_US_FIELD_NUMBER: _ClassVar[int]
    CPU_MILLIS_FIELD_NUMBER: _ClassVar[int]
    MEMORY_MIB_FIELD_NUMBER: _ClassVar[int]
    COMMANDS_FIELD_NUMBER: _ClassVar[int]
    ENTRYPOINT_FIELD_NUMBER: _ClassVar[int]
    NETWORK_FIELD_NUMBER: _ClassVar[int]
    PAUSED_FIELD_NUMBER: _ClassVar[int]
    PAUSE_CALLS_FIELD_NUMBER: _ClassVar[int]
    CPU_REQUEST_MILLIS_FIELD_NUMBER: _ClassVar[int]
    FULL_CPU_REQUEST_MILLIS_FIELD_NUMBER: _ClassVar[int]
    AWAITED_CPU_REQUEST_MILLIS_FIELD_NUMBER: _ClassVar[int]
    USAGE_FIELD_NUMBER: _ClassVar[int]
    MEMORY_KILLS_FIELD_NUMBER: _ClassVar[int]
    TAG_FIELD_NUMBER: _ClassVar[int]
    SERVICES_FIELD_NUMBER: _ClassVar[int]
    ISOLATION_FIELD_NUMBER: _ClassVar[int]
    started_us: int
    deadline_us: int
    cpu_millis: int
    memory_mib: int
    commands: _containers.RepeatedCompositeFieldContainer[Details.Command]
    entrypoint: _containers.RepeatedScalarFieldContainer[str]
    network: Network
    paused: bool
    pause_calls: int
    cpu_request_millis: int
    full_cpu_request_millis: int
    awaited_cpu_request_millis: int
    usage: Usage
    memory_kills: int
    tag: bytes
    services: _containers.RepeatedCompositeFieldContainer[ServiceStatus]
    isolation: str
    def __init__(self, started_us: _Optional[int] = ..., deadline_us: _Optional[int] = ..., cpu_millis: _Optional[int] = ..., memory_mib: _Optional[int] = ..., commands: _Optional[_Iterable[_Union[Details.Command, _Mapping]]] = ..., entrypoint: _Optional[_Iterable[str]] = ..., network: _Optional[_Union[Network, _Mapping]] = ..., paused: bool = ..., pause_calls: _Optional[int] = ..., cpu_request_millis: _Optional[int] = ..., full_cpu_request_millis: _Optional[int] = ..., awaited_cpu_request_millis: _Optional[int] = ..., usage: _Optional[_Union[Usage, _Mapping]] = ..., memory_kills: _Optional[int] = ..., tag: _Optional[bytes] = ..., services: _Optional[_Iterable[_Union[ServiceStatus, _Mapping]]] = ..., isolation: _Optional[str] = ...) -> None: ...

class ReadLogsRequest(_message.Message):
    __slots__ = ("id", "service", "stdout_offset", "stderr_offset", "wait_s")
    ID_FIELD_NUMBER: _ClassVar[int]
    SERVICE_FIELD_NUMBER: _ClassVar[int]
    STDOUT_OFFSET_FIELD_NUMBER: _ClassVar[int]
    STDERR_OFFSET_FIELD_NUMBER: _ClassVar[int]
    WAIT_S_FIELD_NUMBER: _ClassVar[int]
    id: str
    service: str
    stdout_offset: int
    stderr_offset: int
    wait_s: float
    def __init__(self, id: _Optional[str] = ..., service: _Optional[str] = ..., stdout_offset: _Optional[int] = ..., stderr_offset: _Optional[int] = ..., wait_s: _Optional[float] = ...) -> None: ...

class Logs(_message.Message):
    __slots__ = ("stdout", "stderr", "more", "ended", "truncated")
    STDOUT_FIELD_NUMBER: _ClassVar[int]
    STDERR_FIELD_NUMBER: _ClassVar[int]
    MORE_FIELD_NUMBER: _ClassVar[int]
    ENDED_FIELD_NUMBER: _ClassVar[int]
    TRUNCATED_FIELD_NUMBER: _ClassVar[int]
    stdout: bytes
    stderr: bytes
    more: bool
    ended: bool
    truncated: bool
    def __init__(self, stdout: _Optional[bytes] = ..., stderr: _Optional[bytes] = ..., more: bool = ..., ended: bool = ..., truncated: bool = ...) -> None: ...

class GetStatsRequest(_message.Message):
    __slots__ = ("id", "service", "window_s")
    ID_FIELD_NUMBER: _ClassVar[int]
    SERVICE_FIELD_NUMBER: _ClassVar[int]
    WINDOW_S_FIELD_NUMBER: _ClassVar[int]
    id: str
    service: str
    window_s: float
    def __init__(self, id: _Optional[str] = ..., service: _Optional[str] = ..., window_s: _Optional[float] = ...) -> None: ...

class Stats(_message.Message):
    __slots__ = ("read_us", "cpu_s", "cpu_used_millis", "cpu_millis", "memory_used_mib", "cached_mib", "peak_memory_mib", "memory_mib", "disk_used_mib", "disk_mib")
    READ_US_FIELD_NUMBER: _ClassVar[int]
    CPU_S_FIELD_NUMBER: _ClassVar[int]
    CPU_USED_MILLIS_FIELD_NUMBER: _ClassVar[int]
    CPU_MILLIS_FIELD_NUMBER: _ClassVar[int]
    MEMORY_USED_MIB_FIELD_NUMBER: _ClassVar[int]
    CACHED_MIB_FIELD_NUMBER: _ClassVar[int]
    PEAK_MEMORY_MIB_FIELD_NUMBER: _ClassVar[int]
    MEMORY_MIB_FIELD_NUMBER: _ClassVar[int]
    DISK_USED_MIB_FIELD_NUMBER: _ClassVar[int]
    DISK_MIB_FIELD_NUMBER: _ClassVar[int]
    read_us: int
    cpu_s: float
    cpu_used_millis: float
    cpu_millis: int
    memory_used_mib: float
    cached_mib: float
    peak_memory_mib: float
    memory_mib: int
    disk_used_mib: float
    disk_mib: int
    def __init__(self, read_us: _Optional[int] = ..., cpu_s: _Optional[float] = ..., cpu_used_millis: _Optional[float] = ..., cpu_millis: _Optional[int] = ..., memory_used_mib: _Optional[float] = ..., cached_mib: _Optional[float] = ..., peak_memory_mib: _Optional[float] = ..., memory_mib: _Optional[int] = ..., disk_used_mib: _Optional[float] = ..., disk_mib: _Optional[int] = ...) -> None: ...

class ExecBatchRequest(_message.Message):
    __slots__ = ("requests",)
    REQUESTS_FIELD_NUMBER: _ClassVar[int]
    requests: _containers.RepeatedCompositeFieldContainer[ExecRequest]
    def __init__(self, requests: _Optional[_Iterable[_Union[ExecRequest, _Mapping]]] = ...) -> None: ...

class ExecBatchEvents(_message.Message):
    __slots__ = ("events",)
    class Item(_message.Message):
        __slots__ = ("index", "event", "error")
        INDEX_FIELD_NUMBER: _ClassVar[int]
        EVENT_FIELD_NUMBER: _ClassVar[int]
        ERROR_FIELD_NUMBER: _ClassVar[int]
        index: int
        event: ExecEvent
        error: Error
        def __init__(self, index: _Optional[int] = ..., event: _Optional[_Union[ExecEvent, _Mapping]] = ..., error: _Optional[_Union[Error, _Mapping]] = ...) -> None: ...
    EVENTS_FIELD_NUMBER: _ClassVar[int]
    events: _containers.RepeatedCompositeFieldContainer[ExecBatchEvents.Item]
    def __init__(self, events: _Optional[_Iterable[_Union[ExecBatchEvents.Item, _Mapping]]] = ...) -> None: ...

class ReadFileRequest(_message.Message):
    __slots__ = ("id", "path", "user", "service", "offset", "max_bytes")
    ID_FIELD_NUMBER: _ClassVar[int]
    PATH_FIELD_NUMBER: _ClassVar[int]
    USER_FIELD_NUMBER: _ClassVar[int]
    SERVICE_FIELD_NUMBER: _ClassVar[int]
    OFFSET_FIELD_NUMBER: _ClassVar[int]
    MAX_BYTES_FIELD_NUMBER: _ClassVar[int]
    id: str
    path: str
    user: str
    service: str
    offset: int
    max_bytes: int
    def __init__(self, id: _Optional[str] = ..., path: _Optional[str] = ..., user: _Optional[str] = ..., service: _Optional[str] = ..., offset: _Optional[int] = ..., max_bytes: _Optional[int] = ...) -> None: ...

class WriteFileRequest(_message.Message):
    __slots__ = ("id", "file", "call", "user", "permissions", "service", "staged")
    ID_FIELD_NUMBER: _ClassVar[int]
    FILE_FIELD_NUMBER: _ClassVar[int]
    CALL_FIELD_NUMBER: _ClassVar[int]
    USER_FIELD_NUMBER: _ClassVar[int]
    PERMISSIONS_FIELD_NUMBER: _ClassVar[int]
    SERVICE_FIELD_NUMBER: _ClassVar[int]
    STAGED_FIELD_NUMBER: _ClassVar[int]
    id: str
    file: File
    call: CallID
    user: str
    permissions: Permissions
    service: str
    staged: StagedFile
    def __init__(self, id: _Optional[str] = ..., file: _Optional[_Union[File, _Mapping]] = ..., call: _Optional[_Union[CallID, _Mapping]] = ..., user: _Optional[str] = ..., permissions: _Optional[_Union[Permissions, _Mapping]] = ..., service: _Optional[str] = ..., staged: _Optional[_Union[StagedFile, _Mapping]] = ...) -> None: ...

class StagedFile(_message.Message):
    __slots__ = ("name", "size")
    NAME_FIELD_NUMBER: _ClassVar[int]
    SIZE_FIELD_NUMBER: _ClassVar[int]
    name: str
    size: int
    def __init__(self, name: _Optional[str] = ..., size: _Optional[int] = ...) -> None: ...

class StageFileRequest(_message.Message):
    __slots__ = ("id", "file", "offset", "content")
    ID_FIELD_NUMBER: _ClassVar[int]
    FILE_FIELD_NUMBER: _ClassVar[int]
    OFFSET_FIELD_NUMBER: _ClassVar[int]
    CONTENT_FIELD_NUMBER: _ClassVar[int]
    id: str
    file: StagedFile
    offset: int
    content: bytes
    def __init__(self, id: _Optional[str] = ..., file: _Optional[_Union[StagedFile, _Mapping]] = ..., offset: _Optional[int] = ..., content: _Optional[bytes] = ...) -> None: ...

class Permissions(_message.Message):
    __slots__ = ("mode", "uid", "gid")
    MODE_FIELD_NUMBER: _ClassVar[int]
    UID_FIELD_NUMBER: _ClassVar[int]
    GID_FIELD_NUMBER: _ClassVar[int]
    mode: int
    uid: int
    gid: int
    def __init__(self, mode: _Optional[int] = ..., uid: _Optional[int] = ..., gid: _Optional[int] = ...) -> None: ...

class Counts(_message.Message):
    __slots__ = ("running", "exited", "lost", "stored")
    RUNNING_FIELD_NUMBER: _ClassVar[int]
    EXITED_FIELD_NUMBER: _ClassVar[int]
    LOST_FIELD_NUMBER: _ClassVar[int]
    STORED_FIELD_NUMBER: _ClassVar[int]
    running: int
    exited: int
    lost: int
    stored: int
    def __init__(self, running: _Optional[int] = ..., exited: _Optional[int] = ..., lost: _Optional[int] = ..., stored: _Optional[int] = ...) -> None: ...

class Missing(_message.Message):
    __slots__ = ("cells", "of", "homes")
    CELLS_FIELD_NUMBER: _ClassVar[int]
    OF_FIELD_NUMBER: _ClassVar[int]
    HOMES_FIELD_NUMBER: _ClassVar[int]
    cells: _containers.RepeatedScalarFieldContainer[int]
    of: int
    homes: bytes
    def __init__(self, cells: _Optional[_Iterable[int]] = ..., of: _Optional[int] = ..., homes: _Optional[bytes] = ...) -> None: ...

class ListRunsRequest(_message.Message):
    __slots__ = ("run", "limit", "cursor", "with_keys_kept", "partial")
    RUN_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    WITH_KEYS_KEPT_FIELD_NUMBER: _ClassVar[int]
    PARTIAL_FIELD_NUMBER: _ClassVar[int]
    run: str
    limit: int
    cursor: str
    with_keys_kept: bool
    partial: bool
    def __init__(self, run: _Optional[str] = ..., limit: _Optional[int] = ..., cursor: _Optional[str] = ..., with_keys_kept: bool = ..., partial: bool = ...) -> None: ...

class Run(_message.Message):
    __slots__ = ("name", "counts", "running", "paused")
    NAME_FIELD_NUMBER: _ClassVar[int]
    COUNTS_FIELD_NUMBER: _ClassVar[int]
    RUNNING_FIELD_NUMBER: _ClassVar[int]
    PAUSED_FIELD_NUMBER: _ClassVar[int]
    name: str
    counts: Counts
    running: int
    paused: bool
    def __init__(self, name: _Optional[str] = ..., counts: _Optional[_Union[Counts, _Mapping]] = ..., running: _Optional[int] = ..., paused: bool = ...) -> None: ...

class ListRunsResponse(_message.Message):
    __slots__ = ("incomplete", "runs", "keys_kept_s", "stale", "cursor", "missing")
    INCOMPLETE_FIELD_NUMBER: _ClassVar[int]
    RUNS_FIELD_NUMBER: _ClassVar[int]
    KEYS_KEPT_S_FIELD_NUMBER: _ClassVar[int]
    STALE_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    MISSING_FIELD_NUMBER: _ClassVar[int]
    incomplete: bool
    runs: _containers.RepeatedCompositeFieldContainer[Run]
    keys_kept_s: float
    stale: bool
    cursor: str
    missing: Missing
    def __init__(self, incomplete: bool = ..., runs: _Optional[_Iterable[_Union[Run, _Mapping]]] = ..., keys_kept_s: _Optional[float] = ..., stale: bool = ..., cursor: _Optional[str] = ..., missing: _Optional[_Union[Missing, _Mapping]] = ...) -> None: ...

class ListRequest(_message.Message):
    __slots__ = ("run", "state", "limit", "cursor", "label", "with_lag", "partial")
    RUN_FIELD_NUMBER: _ClassVar[int]
    STATE_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    LABEL_FIELD_NUMBER: _ClassVar[int]
    WITH_LAG_FIELD_NUMBER: _ClassVar[int]
    PARTIAL_FIELD_NUMBER: _ClassVar[int]
    run: str
    state: State
    limit: int
    cursor: str
    label: str
    with_lag: bool
    partial: bool
    def __init__(self, run: _Optional[str] = ..., state: _Optional[_Union[State, str]] = ..., limit: _Optional[int] = ..., cursor: _Optional[str] = ..., label: _Optional[str] = ..., with_lag: bool = ..., partial: bool = ...) -> None: ...

class ListResponse(_message.Message):
    __slots__ = ("sandboxes", "cursor", "stale", "lag_s", "missing")
    SANDBOXES_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    STALE_FIELD_NUMBER: _ClassVar[int]
    LAG_S_FIELD_NUMBER: _ClassVar[int]
    MISSING_FIELD_NUMBER: _ClassVar[int]
    sandboxes: _containers.RepeatedCompositeFieldContainer[Sandbox]
    cursor: str
    stale: bool
    lag_s: float
    missing: Missing
    def __init__(self, sandboxes: _Optional[_Iterable[_Union[Sandbox, _Mapping]]] = ..., cursor: _Optional[str] = ..., stale: bool = ..., lag_s: _Optional[float] = ..., missing: _Optional[_Union[Missing, _Mapping]] = ...) -> None: ...

class PauseRequest(_message.Message):
    __slots__ = ("id", "key", "abandoned_keys", "began_us")
    ID_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    ABANDONED_KEYS_FIELD_NUMBER: _ClassVar[int]
    BEGAN_US_FIELD_NUMBER: _ClassVar[int]
    id: str
    key: str
    abandoned_keys: _containers.RepeatedScalarFieldContainer[str]
    began_us: int
    def __init__(self, id: _Optional[str] = ..., key: _Optional[str] = ..., abandoned_keys: _Optional[_Iterable[str]] = ..., began_us: _Optional[int] = ...) -> None: ...

class PauseRunRequest(_message.Message):
    __slots__ = ("run", "key", "abandoned_keys", "partial", "began_us")
    RUN_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    ABANDONED_KEYS_FIELD_NUMBER: _ClassVar[int]
    PARTIAL_FIELD_NUMBER: _ClassVar[int]
    BEGAN_US_FIELD_NUMBER: _ClassVar[int]
    run: str
    key: str
    abandoned_keys: _containers.RepeatedScalarFieldContainer[str]
    partial: bool
    began_us: int
    def __init__(self, run: _Optional[str] = ..., key: _Optional[str] = ..., abandoned_keys: _Optional[_Iterable[str]] = ..., partial: bool = ..., began_us: _Optional[int] = ...) -> None: ...

class PauseRunResponse(_message.Message):
    __slots__ = ("missing",)
    MISSING_FIELD_NUMBER: _ClassVar[int]
    missing: Missing
    def __init__(self, missing: _Optional[_Union[Missing, _Mapping]] = ...) -> None: ...

class KillRunRequest(_message.Message):
    __slots__ = ("run", "key", "partial", "abandoned_keys", "began_us", "first_attempt")
    RUN_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    PARTIAL_FIELD_NUMBER: _ClassVar[int]
    ABANDONED_KEYS_FIELD_NUMBER: _ClassVar[int]
    BEGAN_US_FIELD_NUMBER: _ClassVar[int]
    FIRST_ATTEMPT_FIELD_NUMBER: _ClassVar[int]
    run: str
    key: str
    partial: bool
    abandoned_keys: _containers.RepeatedScalarFieldContainer[str]
    began_us: int
    first_attempt: bool
    def __init__(self, run: _Optional[str] = ..., key: _Optional[str] = ..., partial: bool = ..., abandoned_keys: _Optional[_Iterable[str]] = ..., began_us: _Optional[int] = ..., first_attempt: bool = ...) -> None: ...

class KillRunResponse(_message.Message):
    __slots__ = ("missing",)
    MISSING_FIELD_NUMBER: _ClassVar[int]
    missing: Missing
    def __init__(self, missing: _Optional[_Union[Missing, _Mapping]] = ...) -> None: ...

class ReadFeedRequest(_message.Message):
    __slots__ = ("run", "cursor", "partition", "partitions", "wait_s", "catch_up", "with_unreadable", "partial")
    RUN_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    PARTITION_FIELD_NUMBER: _ClassVar[int]
    PARTITIONS_FIELD_NUMBER: _ClassVar[int]
    WAIT_S_FIELD_NUMBER: _ClassVar[int]
    CATCH_UP_FIELD_NUMBER: _ClassVar[int]
    WITH_UNREADABLE_FIELD_NUMBER: _ClassVar[int]
    PARTIAL_FIELD_NUMBER: _ClassVar[int]
    run: str
    cursor: str
    partition: int
    partitions: int
    wait_s: float
    catch_up: bool
    with_unreadable: bool
    partial: bool
    def __init__(self, run: _Optional[str] = ..., cursor: _Optional[str] = ..., partition: _Optional[int] = ..., partitions: _Optional[int] = ..., wait_s: _Optional[float] = ..., catch_up: bool = ..., with_unreadable: bool = ..., partial: bool = ...) -> None: ...

class ReadFeedResponse(_message.Message):
    __slots__ = ("results", "lost", "result_lost", "cursor", "caught_up", "unreadable", "missing")
    RESULTS_FIELD_NUMBER: _ClassVar[int]
    LOST_FIELD_NUMBER: _ClassVar[int]
    RESULT_LOST_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    CAUGHT_UP_FIELD_NUMBER: _ClassVar[int]
    UNREADABLE_FIELD_NUMBER: _ClassVar[int]
    MISSING_FIELD_NUMBER: _ClassVar[int]
    results: _containers.RepeatedCompositeFieldContainer[Result]
    lost: _containers.RepeatedScalarFieldContainer[str]
    result_lost: _containers.RepeatedScalarFieldContainer[str]
    cursor: str
    caught_up: bool
    unreadable: _containers.RepeatedScalarFieldContainer[str]
    missing: Missing
    def __init__(self, results: _Optional[_Iterable[_Union[Result, _Mapping]]] = ..., lost: _Optional[_Iterable[str]] = ..., result_lost: _Optional[_Iterable[str]] = ..., cursor: _Optional[str] = ..., caught_up: bool = ..., unreadable: _Optional[_Iterable[str]] = ..., missing: _Optional[_Union[Missing, _Mapping]] = ...) -> None: ...

class Resources(_message.Message):
    __slots__ = ("slots", "cpu_millis", "memory_mib")
    SLOTS_FIELD_NUMBER: _ClassVar[int]
    CPU_MILLIS_FIELD_NUMBER: _ClassVar[int]
    MEMORY_MIB_FIELD_NUMBER: _ClassVar[int]
    slots: int
    cpu_millis: int
    memory_mib: int
    def __init__(self, slots: _Optional[int] = ..., cpu_millis: _Optional[int] = ..., memory_mib: _Optional[int] = ...) -> None: ...

class Tenant(_message.Message):
    __slots__ = ("name", "share", "cap", "reserve", "tokens", "held", "creates_per_s", "exits_per_s", "isolation")
    NAME_FIELD_NUMBER: _ClassVar[int]
    SHARE_FIELD_NUMBER: _ClassVar[int]
    CAP_FIELD_NUMBER: _ClassVar[int]
    RESERVE_FIELD_NUMBER: _ClassVar[int]
    TOKENS_FIELD_NUMBER: _ClassVar[int]
    HELD_FIELD_NUMBER: _ClassVar[int]
    CREATES_PER_S_FIELD_NUMBER: _ClassVar[int]
    EXITS_PER_S_FIELD_NUMBER: _ClassVar[int]
    ISOLATION_FIELD_NUMBER: _ClassVar[int]
    name: str
    share: int
    cap: Resources
    reserve: Resources
    tokens: int
    held: Resources
    creates_per_s: float
    exits_per_s: float
    isolation: str
    def __init__(self, name: _Optional[str] = ..., share: _Optional[int] = ..., cap: _Optional[_Union[Resources, _Mapping]] = ..., reserve: _Optional[_Union[Resources, _Mapping]] = ..., tokens: _Optional[int] = ..., held: _Optional[_Union[Resources, _Mapping]] = ..., creates_per_s: _Optional[float] = ..., exits_per_s: _Optional[float] = ..., isolation: _Optional[str] = ...) -> None: ...

class Tenants(_message.Message):
    __slots__ = ("tenants", "version")
    TENANTS_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    tenants: _containers.RepeatedCompositeFieldContainer[Tenant]
    version: int
    def __init__(self, tenants: _Optional[_Iterable[_Union[Tenant, _Mapping]]] = ..., version: _Optional[int] = ...) -> None: ...

class SetTenantRequest(_message.Message):
    __slots__ = ("name", "share", "cap", "reserve", "token_sha256", "revoke_tokens", "key", "unchanged_since", "isolation")
    NAME_FIELD_NUMBER: _ClassVar[int]
    SHARE_FIELD_NUMBER: _ClassVar[int]
    CAP_FIELD_NUMBER: _ClassVar[int]
    RESERVE_FIELD_NUMBER: _ClassVar[int]
    TOKEN_SHA256_FIELD_NUMBER: _ClassVar[int]
    REVOKE_TOKENS_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    UNCHANGED_SINCE_FIELD_NUMBER: _ClassVar[int]
    ISOLATION_FIELD_NUMBER: _ClassVar[int]
    name: str
    share: int
    cap: Resources
    reserve: Resources
    token_sha256: str
    revoke_tokens: bool
    key: str
    unchanged_since: int
    isolation: str
    def __init__(self, name: _Optional[str] = ..., share: _Optional[int] = ..., cap: _Optional[_Union[Resources, _Mapping]] = ..., reserve: _Optional[_Union[Resources, _Mapping]] = ..., token_sha256: _Optional[str] = ..., revoke_tokens: bool = ..., key: _Optional[str] = ..., unchanged_since: _Optional[int] = ..., isolation: _Optional[str] = ...) -> None: ...

class RemoveTenantRequest(_message.Message):
    __slots__ = ("name", "key", "unchanged_since")
    NAME_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    UNCHANGED_SINCE_FIELD_NUMBER: _ClassVar[int]
    name: str
    key: str
    unchanged_since: int
    def __init__(self, name: _Optional[str] = ..., key: _Optional[str] = ..., unchanged_since: _Optional[int] = ...) -> None: ...

class GetFleetRequest(_message.Message):
    __slots__ = ("cells_only",)
    CELLS_ONLY_FIELD_NUMBER: _ClassVar[int]
    cells_only: bool
    def __init__(self, cells_only: bool = ...) -> None: ...

class Fleet(_message.Message):
    __slots__ = ("cells", "workers")
    class Worker(_message.Message):
        __slots__ = ("name", "cell", "address", "capacity", "free", "roots", "witness", "runtime", "pid", "zone", "short_of")
        NAME_FIELD_NUMBER: _ClassVar[int]
        CELL_FIELD_NUMBER: _ClassVar[int]
        ADDRESS_FIELD_NUMBER: _ClassVar[int]
        CAPACITY_FIELD_NUMBER: _ClassVar[int]
        FREE_FIELD_NUMBER: _ClassVar[int]
        ROOTS_FIELD_NUMBER: _ClassVar[int]
        WITNESS_FIELD_NUMBER: _ClassVar[int]
        RUNTIME_FIELD_NUMBER: _ClassVar[int]
        PID_FIELD_NUMBER: _ClassVar[int]
        ZONE_FIELD_NUMBER: _ClassVar[int]
        SHORT_OF_FIELD_NUMBER: _ClassVar[int]
        name: str
        cell: int
        address: str
        capacity: Resources
        free: Resources
        roots: _containers.RepeatedScalarFieldContainer[str]
        witness: bool
        runtime: str
        pid: int
        zone: str
        short_of: Supply
        def __init__(self, name: _Optional[str] = ..., cell: _Optional[int] = ..., address: _Optional[str] = ..., capacity: _Optional[_Union[Resources, _Mapping]] = ..., free: _Optional[_Union[Resources, _Mapping]] = ..., roots: _Optional[_Iterable[str]] = ..., witness: bool = ..., runtime: _Optional[str] = ..., pid: _Optional[int] = ..., zone: _Optional[str] = ..., short_of: _Optional[_Union[Supply, str]] = ...) -> None: ...
    class Cell(_message.Message):
        __slots__ = ("cell", "reachable", "ledgers", "leader", "collectors", "witnesses", "epoch", "fast_path", "workers", "capacity", "free", "counts", "backlog", "why_unreachable", "key_trouble", "zone_risk", "least_lease_s", "backlog_age_s", "key_share", "retiring", "draining", "drained", "missing_workers")
        CELL_FIELD_NUMBER: _ClassVar[int]
        REACHABLE_FIELD_NUMBER: _ClassVar[int]
        LEDGERS_FIELD_NUMBER: _ClassVar[int]
        LEADER_FIELD_NUMBER: _ClassVar[int]
        COLLECTORS_FIELD_NUMBER: _ClassVar[int]
        WITNESSES_FIELD_NUMBER: _ClassVar[int]
        EPOCH_FIELD_NUMBER: _ClassVar[int]
        FAST_PATH_FIELD_NUMBER: _ClassVar[int]
        WORKERS_FIELD_NUMBER: _ClassVar[int]
        CAPACITY_FIELD_NUMBER: _ClassVar[int]
        FREE_FIELD_NUMBER: _ClassVar[int]
        COUNTS_FIELD_NUMBER: _ClassVar[int]
        BACKLOG_FIELD_NUMBER: _ClassVar[int]
        WHY_UNREACHABLE_FIELD_NUMBER: _ClassVar[int]
        KEY_TROUBLE_FIELD_NUMBER: _ClassVar[int]
        ZONE_RISK_FIELD_NUMBER: _ClassVar[int]
        LEAST_LEASE_S_FIELD_NUMBER: _ClassVar[int]
        BACKLOG_AGE_S_FIELD_NUMBER: _ClassVar[int]
        KEY_SHARE_FIELD_NUMBER: _ClassVar[int]
        RETIRING_FIELD_NUMBER: _ClassVar[int]
        DRAINING_FIELD_NUMBER: _ClassVar[int]
        DRAINED_FIELD_NUMBER: _ClassVar[int]
        MISSING_WORKERS_FIELD_NUMBER: _ClassVar[int]
        cell: int
        reachable: bool
        ledgers: _containers.RepeatedScalarFieldContainer[str]
        leader: str
        collectors: _containers.RepeatedScalarFieldContainer[str]
        witnesses: _containers.RepeatedScalarFieldContainer[str]
        epoch: int
        fast_path: bool
        workers: int
        capacity: Resources
        free: Resources
        counts: Counts
        backlog: int
        why_unreachable: str
        key_trouble: str
        zone_risk: str
        least_lease_s: float
        backlog_age_s: float
        key_share: float
        retiring: bool
        draining: int
        drained: bool
        missing_workers: _containers.RepeatedScalarFieldContainer[str]
        def __init__(self, cell: _Optional[int] = ..., reachable: bool = ..., ledgers: _Optional[_Iterable[str]] = ..., leader: _Optional[str] = ..., collectors: _Optional[_Iterable[str]] = ..., witnesses: _Optional[_Iterable[str]] = ..., epoch: _Optional[int] = ..., fast_path: bool = ..., workers: _Optional[int] = ..., capacity: _Optional[_Union[Resources, _Mapping]] = ..., free: _Optional[_Union[Resources, _Mapping]] = ..., counts: _Optional[_Union[Counts, _Mapping]] = ..., backlog: _Optional[int] = ..., why_unreachable: _Optional[str] = ..., key_trouble: _Optional[str] = ..., zone_risk: _Optional[str] = ..., least_lease_s: _Optional[float] = ..., backlog_age_s: _Optional[float] = ..., key_share: _Optional[float] = ..., retiring: bool = ..., draining: _Optional[int] = ..., drained: bool = ..., missing_workers: _Optional[_Iterable[str]] = ...) -> None: ...
    CELLS_FIELD_NUMBER: _ClassVar[int]
    WORKERS_FIELD_NUMBER: _ClassVar[int]
    cells: _containers.RepeatedCompositeFieldContainer[Fleet.Cell]
    workers: _containers.RepeatedCompositeFieldContainer[Fleet.Worker]
    def __init__(self, cells: _Optional[_Iterable[_Union[Fleet.Cell, _Mapping]]] = ..., workers: _Optional[_Iterable[_Union[Fleet.Worker, _Mapping]]] = ...) -> None: ...

class DrainRequest(_message.Message):
    __slots__ = ("worker", "began_us", "within_s")
    WORKER_FIELD_NUMBER: _ClassVar[int]
    BEGAN_US_FIELD_NUMBER: _ClassVar[int]
    WITHIN_S_FIELD_NUMBER: _ClassVar[int]
    worker: str
    began_us: int
    within_s: float
    def __init__(self, worker: _Optional[str] = ..., began_us: _Optional[int] = ..., within_s: _Optional[float] = ...) -> None: ...

class AcceptKeyLossRequest(_message.Message):
    __slots__ = ("cell", "began_us")
    CELL_FIELD_NUMBER: _ClassVar[int]
    BEGAN_US_FIELD_NUMBER: _ClassVar[int]
    cell: int
    began_us: int
    def __init__(self, cell: _Optional[int] = ..., began_us: _Optional[int] = ...) -> None: ...
