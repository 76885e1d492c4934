# Code generated from api/ by `make generate`. DO NOT EDIT.
"""Every call of the API, with retries but with tokens left to the caller."""

from . import messages
from ._transport import Transport


class AccessService:
    def __init__(self, transport: Transport) -> None:
        self._transport = transport

    def revoke(self, request: messages.RevokeRequest, *, timeout: float | None = None) -> messages.RevokeResponse:
        return self._transport.call("/tidemark.v1.AccessService/Revoke", request, messages.RevokeResponse, timeout)

    def list_revoked(self, request: messages.ListRevokedRequest, *, timeout: float | None = None) -> messages.ListRevokedResponse:
        return self._transport.call("/tidemark.v1.AccessService/ListRevoked", request, messages.ListRevokedResponse, timeout)

    def create_api_key(self, request: messages.CreateApiKeyRequest, *, timeout: float | None = None) -> messages.CreateApiKeyResponse:
        return self._transport.call("/tidemark.v1.AccessService/CreateApiKey", request, messages.CreateApiKeyResponse, timeout)

    def list_api_keys(self, request: messages.ListApiKeysRequest, *, timeout: float | None = None) -> messages.ListApiKeysResponse:
        return self._transport.call("/tidemark.v1.AccessService/ListApiKeys", request, messages.ListApiKeysResponse, timeout)

    def get_caller(self, request: messages.GetCallerRequest, *, timeout: float | None = None) -> messages.GetCallerResponse:
        return self._transport.call("/tidemark.v1.AccessService/GetCaller", request, messages.GetCallerResponse, timeout)

    def check_pass(self, request: messages.CheckPassRequest, *, timeout: float | None = None) -> messages.CheckPassResponse:
        return self._transport.call("/tidemark.v1.AccessService/CheckPass", request, messages.CheckPassResponse, timeout)

    def list_denials(self, request: messages.ListDenialsRequest, *, timeout: float | None = None) -> messages.ListDenialsResponse:
        return self._transport.call("/tidemark.v1.AccessService/ListDenials", request, messages.ListDenialsResponse, timeout)


class AgentService:
    def __init__(self, transport: Transport) -> None:
        self._transport = transport

    def open_volume(self, request: messages.OpenVolumeRequest, *, timeout: float | None = None) -> messages.OpenVolumeResponse:
        return self._transport.call("/tidemark.v1.AgentService/OpenVolume", request, messages.OpenVolumeResponse, timeout)

    def create_volume(self, request: messages.CreateVolumeRequest, *, timeout: float | None = None) -> messages.CreateVolumeResponse:
        return self._transport.call("/tidemark.v1.AgentService/CreateVolume", request, messages.CreateVolumeResponse, timeout)

    def extend_volume(self, request: messages.ExtendVolumeRequest, *, timeout: float | None = None) -> messages.ExtendVolumeResponse:
        return self._transport.call("/tidemark.v1.AgentService/ExtendVolume", request, messages.ExtendVolumeResponse, timeout)

    def prepare_qemu(self, request: messages.PrepareQemuRequest, *, timeout: float | None = None) -> messages.PrepareQemuResponse:
        return self._transport.call("/tidemark.v1.AgentService/PrepareQemu", request, messages.PrepareQemuResponse, timeout)

    def attach_firecracker(self, request: messages.AttachFirecrackerRequest, *, timeout: float | None = None) -> messages.AttachFirecrackerResponse:
        return self._transport.call("/tidemark.v1.AgentService/AttachFirecracker", request, messages.AttachFirecrackerResponse, timeout)

    def attach_vm(self, request: messages.AttachVmRequest, *, timeout: float | None = None) -> messages.AttachVmResponse:
        return self._transport.call("/tidemark.v1.AgentService/AttachVm", request, messages.AttachVmResponse, timeout)

    def start_vm(self, request: messages.StartVmRequest, *, timeout: float | None = None) -> messages.StartVmResponse:
        return self._transport.call("/tidemark.v1.AgentService/StartVm", request, messages.StartVmResponse, timeout)

    def ask_vm(self, request: messages.AskVmRequest, *, timeout: float | None = None) -> messages.AskVmResponse:
        return self._transport.call("/tidemark.v1.AgentService/AskVm", request, messages.AskVmResponse, timeout)

    def stop_vm(self, request: messages.StopVmRequest, *, timeout: float | None = None) -> messages.StopVmResponse:
        return self._transport.call("/tidemark.v1.AgentService/StopVm", request, messages.StopVmResponse, timeout)

    def set_vm_paused(self, request: messages.SetVmPausedRequest, *, timeout: float | None = None) -> messages.SetVmPausedResponse:
        return self._transport.call("/tidemark.v1.AgentService/SetVmPaused", request, messages.SetVmPausedResponse, timeout)

    def checkpoint_volume(self, request: messages.CheckpointVolumeRequest, *, timeout: float | None = None) -> messages.CheckpointVolumeResponse:
        return self._transport.call("/tidemark.v1.AgentService/CheckpointVolume", request, messages.CheckpointVolumeResponse, timeout)

    def capture_volume(self, request: messages.CaptureVolumeRequest, *, timeout: float | None = None) -> messages.CaptureVolumeResponse:
        return self._transport.call("/tidemark.v1.AgentService/CaptureVolume", request, messages.CaptureVolumeResponse, timeout)

    def await_capture(self, request: messages.AwaitCaptureRequest, *, timeout: float | None = None) -> messages.AwaitCaptureResponse:
        return self._transport.call("/tidemark.v1.AgentService/AwaitCapture", request, messages.AwaitCaptureResponse, timeout)

    def fork_volume(self, request: messages.ForkVolumeRequest, *, timeout: float | None = None) -> messages.ForkVolumeResponse:
        return self._transport.call("/tidemark.v1.AgentService/ForkVolume", request, messages.ForkVolumeResponse, timeout)

    def roll_back_volume(self, request: messages.RollBackVolumeRequest, *, timeout: float | None = None) -> messages.RollBackVolumeResponse:
        return self._transport.call("/tidemark.v1.AgentService/RollBackVolume", request, messages.RollBackVolumeResponse, timeout)

    def schedule_checkpoints(self, request: messages.ScheduleCheckpointsRequest, *, timeout: float | None = None) -> messages.ScheduleCheckpointsResponse:
        return self._transport.call("/tidemark.v1.AgentService/ScheduleCheckpoints", request, messages.ScheduleCheckpointsResponse, timeout)

    def suspend_volume(self, request: messages.SuspendVolumeRequest, *, timeout: float | None = None) -> messages.SuspendVolumeResponse:
        return self._transport.call("/tidemark.v1.AgentService/SuspendVolume", request, messages.SuspendVolumeResponse, timeout)

    def close_volume(self, request: messages.CloseVolumeRequest, *, timeout: float | None = None) -> messages.CloseVolumeResponse:
        return self._transport.call("/tidemark.v1.AgentService/CloseVolume", request, messages.CloseVolumeResponse, timeout)

    def warm_snapshot(self, request: messages.WarmSnapshotRequest, *, timeout: float | None = None) -> messages.WarmSnapshotResponse:
        return self._transport.call("/tidemark.v1.AgentService/WarmSnapshot", request, messages.WarmSnapshotResponse, timeout)

    def inspect_image(self, request: messages.InspectImageRequest, *, timeout: float | None = None) -> messages.InspectImageResponse:
        return self._transport.call("/tidemark.v1.AgentService/InspectImage", request, messages.InspectImageResponse, timeout)

    def import_image(self, request: messages.ImportImageRequest, *, timeout: float | None = None) -> messages.ImportImageResponse:
        return self._transport.call("/tidemark.v1.AgentService/ImportImage", request, messages.ImportImageResponse, timeout)

    def list_volumes(self, request: messages.ListVolumesRequest, *, timeout: float | None = None) -> messages.ListVolumesResponse:
        return self._transport.call("/tidemark.v1.AgentService/ListVolumes", request, messages.ListVolumesResponse, timeout)

    def set_cordon(self, request: messages.SetCordonRequest, *, timeout: float | None = None) -> messages.SetCordonResponse:
        return self._transport.call("/tidemark.v1.AgentService/SetCordon", request, messages.SetCordonResponse, timeout)

    def get_agent_status(self, request: messages.GetAgentStatusRequest, *, timeout: float | None = None) -> messages.GetAgentStatusResponse:
        return self._transport.call("/tidemark.v1.AgentService/GetAgentStatus", request, messages.GetAgentStatusResponse, timeout)


class RepositoryService:
    def __init__(self, transport: Transport) -> None:
        self._transport = transport

    def register_host(self, request: messages.RegisterHostRequest, *, timeout: float | None = None) -> messages.RegisterHostResponse:
        return self._transport.call("/tidemark.v1.RepositoryService/RegisterHost", request, messages.RegisterHostResponse, timeout)

    def list_holders(self, request: messages.ListHoldersRequest, *, timeout: float | None = None) -> messages.ListHoldersResponse:
        return self._transport.call("/tidemark.v1.RepositoryService/ListHolders", request, messages.ListHoldersResponse, timeout)

    def heartbeat(self, request: messages.HeartbeatRequest, *, timeout: float | None = None) -> messages.HeartbeatResponse:
        return self._transport.call("/tidemark.v1.RepositoryService/Heartbeat", request, messages.HeartbeatResponse, timeout)

    def fence_host(self, request: messages.FenceHostRequest, *, timeout: float | None = None) -> messages.FenceHostResponse:
        return self._transport.call("/tidemark.v1.RepositoryService/FenceHost", request, messages.FenceHostResponse, timeout)

    def fence_hosts(self, request: messages.FenceHostsRequest, *, timeout: float | None = None) -> messages.FenceHostsResponse:
        return self._transport.call("/tidemark.v1.RepositoryService/FenceHosts", request, messages.FenceHostsResponse, timeout)

    def pin(self, request: messages.PinRequest, *, timeout: float | None = None) -> messages.PinResponse:
        return self._transport.call("/tidemark.v1.RepositoryService/Pin", request, messages.PinResponse, timeout)

    def get_hold(self, request: messages.GetHoldRequest, *, timeout: float | None = None) -> messages.GetHoldResponse:
        return self._transport.call("/tidemark.v1.RepositoryService/GetHold", request, messages.GetHoldResponse, timeout)

    def release(self, request: messages.ReleaseRequest, *, timeout: float | None = None) -> messages.ReleaseResponse:
        return self._transport.call("/tidemark.v1.RepositoryService/Release", request, messages.ReleaseResponse, timeout)

    def cancel_pins(self, request: messages.CancelPinsRequest, *, timeout: float | None = None) -> messages.CancelPinsResponse:
        return self._transport.call("/tidemark.v1.RepositoryService/CancelPins", request, messages.CancelPinsResponse, timeout)

    def list_holds(self, request: messages.ListHoldsRequest, *, timeout: float | None = None) -> messages.ListHoldsResponse:
        return self._transport.call("/tidemark.v1.RepositoryService/ListHolds", request, messages.ListHoldsResponse, timeout)

    def find_peers(self, request: messages.FindPeersRequest, *, timeout: float | None = None) -> messages.FindPeersResponse:
        return self._transport.call("/tidemark.v1.RepositoryService/FindPeers", request, messages.FindPeersResponse, timeout)

    def take_ticket(self, request: messages.TakeTicketRequest, *, timeout: float | None = None) -> messages.TakeTicketResponse:
        return self._transport.call("/tidemark.v1.RepositoryService/TakeTicket", request, messages.TakeTicketResponse, timeout)

    def answer_roll_call(self, request: messages.AnswerRollCallRequest, *, timeout: float | None = None) -> messages.AnswerRollCallResponse:
        return self._transport.call("/tidemark.v1.RepositoryService/AnswerRollCall", request, messages.AnswerRollCallResponse, timeout)

    def return_ticket(self, request: messages.ReturnTicketRequest, *, timeout: float | None = None) -> messages.ReturnTicketResponse:
        return self._transport.call("/tidemark.v1.RepositoryService/ReturnTicket", request, messages.ReturnTicketResponse, timeout)

    def confirm_group(self, request: messages.ConfirmGroupRequest, *, timeout: float | None = None) -> messages.ConfirmGroupResponse:
        return self._transport.call("/tidemark.v1.RepositoryService/ConfirmGroup", request, messages.ConfirmGroupResponse, timeout)

    def add_layers(self, request: messages.AddLayersRequest, *, timeout: float | None = None) -> messages.AddLayersResponse:
        return self._transport.call("/tidemark.v1.RepositoryService/AddLayers", request, messages.AddLayersResponse, timeout)

    def seal(self, request: messages.SealRequest, *, timeout: float | None = None) -> messages.SealResponse:
        return self._transport.call("/tidemark.v1.RepositoryService/Seal", request, messages.SealResponse, timeout)

    def get_layer(self, request: messages.GetLayerRequest, *, timeout: float | None = None) -> messages.GetLayerResponse:
        return self._transport.call("/tidemark.v1.RepositoryService/GetLayer", request, messages.GetLayerResponse, timeout)

    def publish(self, request: messages.PublishRequest, *, timeout: float | None = None) -> messages.PublishResponse:
        return self._transport.call("/tidemark.v1.RepositoryService/Publish", request, messages.PublishResponse, timeout)

    def delete_snapshot(self, request: messages.DeleteSnapshotRequest, *, timeout: float | None = None) -> messages.DeleteSnapshotResponse:
        return self._transport.call("/tidemark.v1.RepositoryService/DeleteSnapshot", request, messages.DeleteSnapshotResponse, timeout)

    def undelete_snapshot(self, request: messages.UndeleteSnapshotRequest, *, timeout: float | None = None) -> messages.UndeleteSnapshotResponse:
        return self._transport.call("/tidemark.v1.RepositoryService/UndeleteSnapshot", request, messages.UndeleteSnapshotResponse, timeout)

    def get_snapshot(self, request: messages.GetSnapshotRequest, *, timeout: float | None = None) -> messages.GetSnapshotResponse:
        return self._transport.call("/tidemark.v1.RepositoryService/GetSnapshot", request, messages.GetSnapshotResponse, timeout)

    def list_snapshots(self, request: messages.ListSnapshotsRequest, *, timeout: float | None = None) -> messages.ListSnapshotsResponse:
        return self._transport.call("/tidemark.v1.RepositoryService/ListSnapshots", request, messages.ListSnapshotsResponse, timeout)

    def set_name(self, request: messages.SetNameRequest, *, timeout: float | None = None) -> messages.SetNameResponse:
        return self._transport.call("/tidemark.v1.RepositoryService/SetName", request, messages.SetNameResponse, timeout)

    def get_name(self, request: messages.GetNameRequest, *, timeout: float | None = None) -> messages.GetNameResponse:
        return self._transport.call("/tidemark.v1.RepositoryService/GetName", request, messages.GetNameResponse, timeout)

    def list_names(self, request: messages.ListNamesRequest, *, timeout: float | None = None) -> messages.ListNamesResponse:
        return self._transport.call("/tidemark.v1.RepositoryService/ListNames", request, messages.ListNamesResponse, timeout)

    def get_topology(self, request: messages.GetTopologyRequest, *, timeout: float | None = None) -> messages.GetTopologyResponse:
        return self._transport.call("/tidemark.v1.RepositoryService/GetTopology", request, messages.GetTopologyResponse, timeout)


class SandboxService:
    def __init__(self, transport: Transport) -> None:
        self._transport = transport

    def create_sandbox(self, request: messages.CreateSandboxRequest, *, timeout: float | None = None) -> messages.SandboxResponse:
        return self._transport.call("/tidemark.v1.SandboxService/CreateSandbox", request, messages.SandboxResponse, timeout)

    def get_sandbox(self, request: messages.GetSandboxRequest, *, timeout: float | None = None) -> messages.SandboxResponse:
        return self._transport.call("/tidemark.v1.SandboxService/GetSandbox", request, messages.SandboxResponse, timeout)

    def list_sandboxes(self, request: messages.ListSandboxesRequest, *, timeout: float | None = None) -> messages.ListSandboxesResponse:
        return self._transport.call("/tidemark.v1.SandboxService/ListSandboxes", request, messages.ListSandboxesResponse, timeout)

    def list_checkpoints(self, request: messages.ListCheckpointsRequest, *, timeout: float | None = None) -> messages.ListSnapshotsResponse:
        return self._transport.call("/tidemark.v1.SandboxService/ListCheckpoints", request, messages.ListSnapshotsResponse, timeout)

    def confirm_sandbox(self, request: messages.ConfirmSandboxRequest, *, timeout: float | None = None) -> messages.ConfirmSandboxResponse:
        return self._transport.call("/tidemark.v1.SandboxService/ConfirmSandbox", request, messages.ConfirmSandboxResponse, timeout)

    def close_sandbox(self, request: messages.CloseSandboxRequest, *, timeout: float | None = None) -> messages.CloseSandboxResponse:
        return self._transport.call("/tidemark.v1.SandboxService/CloseSandbox", request, messages.CloseSandboxResponse, timeout)

    def roll_back_sandbox(self, request: messages.RollBackSandboxRequest, *, timeout: float | None = None) -> messages.SandboxResponse:
        return self._transport.call("/tidemark.v1.SandboxService/RollBackSandbox", request, messages.SandboxResponse, timeout)

    def set_sandbox_expiry(self, request: messages.SetSandboxExpiryRequest, *, timeout: float | None = None) -> messages.SandboxResponse:
        return self._transport.call("/tidemark.v1.SandboxService/SetSandboxExpiry", request, messages.SandboxResponse, timeout)

    def delete_sandbox(self, request: messages.DeleteSandboxRequest, *, timeout: float | None = None) -> messages.SandboxResponse:
        return self._transport.call("/tidemark.v1.SandboxService/DeleteSandbox", request, messages.SandboxResponse, timeout)

    def undelete_sandbox(self, request: messages.UndeleteSandboxRequest, *, timeout: float | None = None) -> messages.SandboxResponse:
        return self._transport.call("/tidemark.v1.SandboxService/UndeleteSandbox", request, messages.SandboxResponse, timeout)

    def create_sandboxes(self, request: messages.CreateSandboxesRequest, *, timeout: float | None = None) -> messages.SandboxesResponse:
        return self._transport.call("/tidemark.v1.SandboxService/CreateSandboxes", request, messages.SandboxesResponse, timeout)

    def delete_sandboxes(self, request: messages.DeleteSandboxesRequest, *, timeout: float | None = None) -> messages.SandboxesResponse:
        return self._transport.call("/tidemark.v1.SandboxService/DeleteSandboxes", request, messages.SandboxesResponse, timeout)


class TenantService:
    def __init__(self, transport: Transport) -> None:
        self._transport = transport

    def list_namespaces(self, request: messages.ListNamespacesRequest, *, timeout: float | None = None) -> messages.ListNamespacesResponse:
        return self._transport.call("/tidemark.v1.TenantService/ListNamespaces", request, messages.ListNamespacesResponse, timeout)

    def get_namespace(self, request: messages.GetNamespaceRequest, *, timeout: float | None = None) -> messages.GetNamespaceResponse:
        return self._transport.call("/tidemark.v1.TenantService/GetNamespace", request, messages.GetNamespaceResponse, timeout)

    def list_events(self, request: messages.ListEventsRequest, *, timeout: float | None = None) -> messages.ListEventsResponse:
        return self._transport.call("/tidemark.v1.TenantService/ListEvents", request, messages.ListEventsResponse, timeout)

    def get_quota(self, request: messages.GetQuotaRequest, *, timeout: float | None = None) -> messages.GetQuotaResponse:
        return self._transport.call("/tidemark.v1.TenantService/GetQuota", request, messages.GetQuotaResponse, timeout)

    def set_quota(self, request: messages.SetQuotaRequest, *, timeout: float | None = None) -> messages.SetQuotaResponse:
        return self._transport.call("/tidemark.v1.TenantService/SetQuota", request, messages.SetQuotaResponse, timeout)

    def set_retention(self, request: messages.SetRetentionRequest, *, timeout: float | None = None) -> messages.SetRetentionResponse:
        return self._transport.call("/tidemark.v1.TenantService/SetRetention", request, messages.SetRetentionResponse, timeout)

    def plan_retention(self, request: messages.PlanRetentionRequest, *, timeout: float | None = None) -> messages.PlanRetentionResponse:
        return self._transport.call("/tidemark.v1.TenantService/PlanRetention", request, messages.PlanRetentionResponse, timeout)

    def prune(self, request: messages.PruneRequest, *, timeout: float | None = None) -> messages.PruneResponse:
        return self._transport.call("/tidemark.v1.TenantService/Prune", request, messages.PruneResponse, timeout)

    def set_expiry(self, request: messages.SetExpiryRequest, *, timeout: float | None = None) -> messages.SetExpiryResponse:
        return self._transport.call("/tidemark.v1.TenantService/SetExpiry", request, messages.SetExpiryResponse, timeout)

    def set_trash(self, request: messages.SetTrashRequest, *, timeout: float | None = None) -> messages.SetTrashResponse:
        return self._transport.call("/tidemark.v1.TenantService/SetTrash", request, messages.SetTrashResponse, timeout)

    def plan_deletion(self, request: messages.PlanDeletionRequest, *, timeout: float | None = None) -> messages.PlanDeletionResponse:
        return self._transport.call("/tidemark.v1.TenantService/PlanDeletion", request, messages.PlanDeletionResponse, timeout)

    def delete_namespace(self, request: messages.DeleteNamespaceRequest, *, timeout: float | None = None) -> messages.DeleteNamespaceResponse:
        return self._transport.call("/tidemark.v1.TenantService/DeleteNamespace", request, messages.DeleteNamespaceResponse, timeout)

    def begin_change(self, request: messages.BeginChangeRequest, *, timeout: float | None = None) -> messages.BeginChangeResponse:
        return self._transport.call("/tidemark.v1.TenantService/BeginChange", request, messages.BeginChangeResponse, timeout)
