// Code generated from api/ by `make generate`. DO NOT EDIT.
// Every call of the API, with retries but with tokens left to the caller.

import { decode, type Init, type Schema } from "./codec.js";
import type * as messages from "./messages.js";
import type { CallOptions, Transport } from "./transport.js";

export class AccessService {
  constructor(private readonly transport: Transport) {}

  async revoke(request: Init<messages.RevokeRequest>, options?: CallOptions): Promise<messages.RevokeResponse> {
    return decode(schema, "RevokeResponse", await this.transport.call("/tidemark.v1.AccessService/Revoke", request, options));
  }

  async listRevoked(request: Init<messages.ListRevokedRequest>, options?: CallOptions): Promise<messages.ListRevokedResponse> {
    return decode(schema, "ListRevokedResponse", await this.transport.call("/tidemark.v1.AccessService/ListRevoked", request, options));
  }

  async createApiKey(request: Init<messages.CreateApiKeyRequest>, options?: CallOptions): Promise<messages.CreateApiKeyResponse> {
    return decode(schema, "CreateApiKeyResponse", await this.transport.call("/tidemark.v1.AccessService/CreateApiKey", request, options));
  }

  async listApiKeys(request: Init<messages.ListApiKeysRequest>, options?: CallOptions): Promise<messages.ListApiKeysResponse> {
    return decode(schema, "ListApiKeysResponse", await this.transport.call("/tidemark.v1.AccessService/ListApiKeys", request, options));
  }

  async getCaller(request: Init<messages.GetCallerRequest>, options?: CallOptions): Promise<messages.GetCallerResponse> {
    return decode(schema, "GetCallerResponse", await this.transport.call("/tidemark.v1.AccessService/GetCaller", request, options));
  }

  async checkPass(request: Init<messages.CheckPassRequest>, options?: CallOptions): Promise<messages.CheckPassResponse> {
    return decode(schema, "CheckPassResponse", await this.transport.call("/tidemark.v1.AccessService/CheckPass", request, options));
  }

  async listDenials(request: Init<messages.ListDenialsRequest>, options?: CallOptions): Promise<messages.ListDenialsResponse> {
    return decode(schema, "ListDenialsResponse", await this.transport.call("/tidemark.v1.AccessService/ListDenials", request, options));
  }
}

export class AgentService {
  constructor(private readonly transport: Transport) {}

  async openVolume(request: Init<messages.OpenVolumeRequest>, options?: CallOptions): Promise<messages.OpenVolumeResponse> {
    return decode(schema, "OpenVolumeResponse", await this.transport.call("/tidemark.v1.AgentService/OpenVolume", request, options));
  }

  async createVolume(request: Init<messages.CreateVolumeRequest>, options?: CallOptions): Promise<messages.CreateVolumeResponse> {
    return decode(schema, "CreateVolumeResponse", await this.transport.call("/tidemark.v1.AgentService/CreateVolume", request, options));
  }

  async extendVolume(request: Init<messages.ExtendVolumeRequest>, options?: CallOptions): Promise<messages.ExtendVolumeResponse> {
    return decode(schema, "ExtendVolumeResponse", await this.transport.call("/tidemark.v1.AgentService/ExtendVolume", request, options));
  }

  async prepareQemu(request: Init<messages.PrepareQemuRequest>, options?: CallOptions): Promise<messages.PrepareQemuResponse> {
    return decode(schema, "PrepareQemuResponse", await this.transport.call("/tidemark.v1.AgentService/PrepareQemu", request, options));
  }

  async attachFirecracker(request: Init<messages.AttachFirecrackerRequest>, options?: CallOptions): Promise<messages.AttachFirecrackerResponse> {
    return decode(schema, "AttachFirecrackerResponse", await this.transport.call("/tidemark.v1.AgentService/AttachFirecracker", request, options));
  }

  async attachVm(request: Init<messages.AttachVmRequest>, options?: CallOptions): Promise<messages.AttachVmResponse> {
    return decode(schema, "AttachVmResponse", await this.transport.call("/tidemark.v1.AgentService/AttachVm", request, options));
  }

  async startVm(request: Init<messages.StartVmRequest>, options?: CallOptions): Promise<messages.StartVmResponse> {
    return decode(schema, "StartVmResponse", await this.transport.call("/tidemark.v1.AgentService/StartVm", request, options));
  }

  async askVm(request: Init<messages.AskVmRequest>, options?: CallOptions): Promise<messages.AskVmResponse> {
    return decode(schema, "AskVmResponse", await this.transport.call("/tidemark.v1.AgentService/AskVm", request, options));
  }

  async stopVm(request: Init<messages.StopVmRequest>, options?: CallOptions): Promise<messages.StopVmResponse> {
    return decode(schema, "StopVmResponse", await this.transport.call("/tidemark.v1.AgentService/StopVm", request, options));
  }

  async setVmPaused(request: Init<messages.SetVmPausedRequest>, options?: CallOptions): Promise<messages.SetVmPausedResponse> {
    return decode(schema, "SetVmPausedResponse", await this.transport.call("/tidemark.v1.AgentService/SetVmPaused", request, options));
  }

  async checkpointVolume(request: Init<messages.CheckpointVolumeRequest>, options?: CallOptions): Promise<messages.CheckpointVolumeResponse> {
    return decode(schema, "CheckpointVolumeResponse", await this.transport.call("/tidemark.v1.AgentService/CheckpointVolume", request, options));
  }

  async captureVolume(request: Init<messages.CaptureVolumeRequest>, options?: CallOptions): Promise<messages.CaptureVolumeResponse> {
    return decode(schema, "CaptureVolumeResponse", await this.transport.call("/tidemark.v1.AgentService/CaptureVolume", request, options));
  }

  async awaitCapture(request: Init<messages.AwaitCaptureRequest>, options?: CallOptions): Promise<messages.AwaitCaptureResponse> {
    return decode(schema, "AwaitCaptureResponse", await this.transport.call("/tidemark.v1.AgentService/AwaitCapture", request, options));
  }

  async forkVolume(request: Init<messages.ForkVolumeRequest>, options?: CallOptions): Promise<messages.ForkVolumeResponse> {
    return decode(schema, "ForkVolumeResponse", await this.transport.call("/tidemark.v1.AgentService/ForkVolume", request, options));
  }

  async rollBackVolume(request: Init<messages.RollBackVolumeRequest>, options?: CallOptions): Promise<messages.RollBackVolumeResponse> {
    return decode(schema, "RollBackVolumeResponse", await this.transport.call("/tidemark.v1.AgentService/RollBackVolume", request, options));
  }

  async scheduleCheckpoints(request: Init<messages.ScheduleCheckpointsRequest>, options?: CallOptions): Promise<messages.ScheduleCheckpointsResponse> {
    return decode(schema, "ScheduleCheckpointsResponse", await this.transport.call("/tidemark.v1.AgentService/ScheduleCheckpoints", request, options));
  }

  async suspendVolume(request: Init<messages.SuspendVolumeRequest>, options?: CallOptions): Promise<messages.SuspendVolumeResponse> {
    return decode(schema, "SuspendVolumeResponse", await this.transport.call("/tidemark.v1.AgentService/SuspendVolume", request, options));
  }

  async closeVolume(request: Init<messages.CloseVolumeRequest>, options?: CallOptions): Promise<messages.CloseVolumeResponse> {
    return decode(schema, "CloseVolumeResponse", await this.transport.call("/tidemark.v1.AgentService/CloseVolume", request, options));
  }

  async warmSnapshot(request: Init<messages.WarmSnapshotRequest>, options?: CallOptions): Promise<messages.WarmSnapshotResponse> {
    return decode(schema, "WarmSnapshotResponse", await this.transport.call("/tidemark.v1.AgentService/WarmSnapshot", request, options));
  }

  async inspectImage(request: Init<messages.InspectImageRequest>, options?: CallOptions): Promise<messages.InspectImageResponse> {
    return decode(schema, "InspectImageResponse", await this.transport.call("/tidemark.v1.AgentService/InspectImage", request, options));
  }

  async importImage(request: Init<messages.ImportImageRequest>, options?: CallOptions): Promise<messages.ImportImageResponse> {
    return decode(schema, "ImportImageResponse", await this.transport.call("/tidemark.v1.AgentService/ImportImage", request, options));
  }

  async listVolumes(request: Init<messages.ListVolumesRequest>, options?: CallOptions): Promise<messages.ListVolumesResponse> {
    return decode(schema, "ListVolumesResponse", await this.transport.call("/tidemark.v1.AgentService/ListVolumes", request, options));
  }

  async setCordon(request: Init<messages.SetCordonRequest>, options?: CallOptions): Promise<messages.SetCordonResponse> {
    return decode(schema, "SetCordonResponse", await this.transport.call("/tidemark.v1.AgentService/SetCordon", request, options));
  }

  async getAgentStatus(request: Init<messages.GetAgentStatusRequest>, options?: CallOptions): Promise<messages.GetAgentStatusResponse> {
    return decode(schema, "GetAgentStatusResponse", await this.transport.call("/tidemark.v1.AgentService/GetAgentStatus", request, options));
  }
}

export class RepositoryService {
  constructor(private readonly transport: Transport) {}

  async registerHost(request: Init<messages.RegisterHostRequest>, options?: CallOptions): Promise<messages.RegisterHostResponse> {
    return decode(schema, "RegisterHostResponse", await this.transport.call("/tidemark.v1.RepositoryService/RegisterHost", request, options));
  }

  async listHolders(request: Init<messages.ListHoldersRequest>, options?: CallOptions): Promise<messages.ListHoldersResponse> {
    return decode(schema, "ListHoldersResponse", await this.transport.call("/tidemark.v1.RepositoryService/ListHolders", request, options));
  }

  async heartbeat(request: Init<messages.HeartbeatRequest>, options?: CallOptions): Promise<messages.HeartbeatResponse> {
    return decode(schema, "HeartbeatResponse", await this.transport.call("/tidemark.v1.RepositoryService/Heartbeat", request, options));
  }

  async fenceHost(request: Init<messages.FenceHostRequest>, options?: CallOptions): Promise<messages.FenceHostResponse> {
    return decode(schema, "FenceHostResponse", await this.transport.call("/tidemark.v1.RepositoryService/FenceHost", request, options));
  }

  async fenceHosts(request: Init<messages.FenceHostsRequest>, options?: CallOptions): Promise<messages.FenceHostsResponse> {
    return decode(schema, "FenceHostsResponse", await this.transport.call("/tidemark.v1.RepositoryService/FenceHosts", request, options));
  }

  async pin(request: Init<messages.PinRequest>, options?: CallOptions): Promise<messages.PinResponse> {
    return decode(schema, "PinResponse", await this.transport.call("/tidemark.v1.RepositoryService/Pin", request, options));
  }

  async getHold(request: Init<messages.GetHoldRequest>, options?: CallOptions): Promise<messages.GetHoldResponse> {
    return decode(schema, "GetHoldResponse", await this.transport.call("/tidemark.v1.RepositoryService/GetHold", request, options));
  }

  async release(request: Init<messages.ReleaseRequest>, options?: CallOptions): Promise<messages.ReleaseResponse> {
    return decode(schema, "ReleaseResponse", await this.transport.call("/tidemark.v1.RepositoryService/Release", request, options));
  }

  async cancelPins(request: Init<messages.CancelPinsRequest>, options?: CallOptions): Promise<messages.CancelPinsResponse> {
    return decode(schema, "CancelPinsResponse", await this.transport.call("/tidemark.v1.RepositoryService/CancelPins", request, options));
  }

  async listHolds(request: Init<messages.ListHoldsRequest>, options?: CallOptions): Promise<messages.ListHoldsResponse> {
    return decode(schema, "ListHoldsResponse", await this.transport.call("/tidemark.v1.RepositoryService/ListHolds", request, options));
  }

  async findPeers(request: Init<messages.FindPeersRequest>, options?: CallOptions): Promise<messages.FindPeersResponse> {
    return decode(schema, "FindPeersResponse", await this.transport.call("/tidemark.v1.RepositoryService/FindPeers", request, options));
  }

  async takeTicket(request: Init<messages.TakeTicketRequest>, options?: CallOptions): Promise<messages.TakeTicketResponse> {
    return decode(schema, "TakeTicketResponse", await this.transport.call("/tidemark.v1.RepositoryService/TakeTicket", request, options));
  }

  async answerRollCall(request: Init<messages.AnswerRollCallRequest>, options?: CallOptions): Promise<messages.AnswerRollCallResponse> {
    return decode(schema, "AnswerRollCallResponse", await this.transport.call("/tidemark.v1.RepositoryService/AnswerRollCall", request, options));
  }

  async returnTicket(request: Init<messages.ReturnTicketRequest>, options?: CallOptions): Promise<messages.ReturnTicketResponse> {
    return decode(schema, "ReturnTicketResponse", await this.transport.call("/tidemark.v1.RepositoryService/ReturnTicket", request, options));
  }

  async confirmGroup(request: Init<messages.ConfirmGroupRequest>, options?: CallOptions): Promise<messages.ConfirmGroupResponse> {
    return decode(schema, "ConfirmGroupResponse", await this.transport.call("/tidemark.v1.RepositoryService/ConfirmGroup", request, options));
  }

  async addLayers(request: Init<messages.AddLayersRequest>, options?: CallOptions): Promise<messages.AddLayersResponse> {
    return decode(schema, "AddLayersResponse", await this.transport.call("/tidemark.v1.RepositoryService/AddLayers", request, options));
  }

  async seal(request: Init<messages.SealRequest>, options?: CallOptions): Promise<messages.SealResponse> {
    return decode(schema, "SealResponse", await this.transport.call("/tidemark.v1.RepositoryService/Seal", request, options));
  }

  async getLayer(request: Init<messages.GetLayerRequest>, options?: CallOptions): Promise<messages.GetLayerResponse> {
    return decode(schema, "GetLayerResponse", await this.transport.call("/tidemark.v1.RepositoryService/GetLayer", request, options));
  }

  async publish(request: Init<messages.PublishRequest>, options?: CallOptions): Promise<messages.PublishResponse> {
    return decode(schema, "PublishResponse", await this.transport.call("/tidemark.v1.RepositoryService/Publish", request, options));
  }

  async deleteSnapshot(request: Init<messages.DeleteSnapshotRequest>, options?: CallOptions): Promise<messages.DeleteSnapshotResponse> {
    return decode(schema, "DeleteSnapshotResponse", await this.transport.call("/tidemark.v1.RepositoryService/DeleteSnapshot", request, options));
  }

  async undeleteSnapshot(request: Init<messages.UndeleteSnapshotRequest>, options?: CallOptions): Promise<messages.UndeleteSnapshotResponse> {
    return decode(schema, "UndeleteSnapshotResponse", await this.transport.call("/tidemark.v1.RepositoryService/UndeleteSnapshot", request, options));
  }

  async getSnapshot(request: Init<messages.GetSnapshotRequest>, options?: CallOptions): Promise<messages.GetSnapshotResponse> {
    return decode(schema, "GetSnapshotResponse", await this.transport.call("/tidemark.v1.RepositoryService/GetSnapshot", request, options));
  }

  async listSnapshots(request: Init<messages.ListSnapshotsRequest>, options?: CallOptions): Promise<messages.ListSnapshotsResponse> {
    return decode(schema, "ListSnapshotsResponse", await this.transport.call("/tidemark.v1.RepositoryService/ListSnapshots", request, options));
  }

  async setName(request: Init<messages.SetNameRequest>, options?: CallOptions): Promise<messages.SetNameResponse> {
    return decode(schema, "SetNameResponse", await this.transport.call("/tidemark.v1.RepositoryService/SetName", request, options));
  }

  async getName(request: Init<messages.GetNameRequest>, options?: CallOptions): Promise<messages.GetNameResponse> {
    return decode(schema, "GetNameResponse", await this.transport.call("/tidemark.v1.RepositoryService/GetName", request, options));
  }

  async listNames(request: Init<messages.ListNamesRequest>, options?: CallOptions): Promise<messages.ListNamesResponse> {
    return decode(schema, "ListNamesResponse", await this.transport.call("/tidemark.v1.RepositoryService/ListNames", request, options));
  }

  async getTopology(request: Init<messages.GetTopologyRequest>, options?: CallOptions): Promise<messages.GetTopologyResponse> {
    return decode(schema, "GetTopologyResponse", await this.transport.call("/tidemark.v1.RepositoryService/GetTopology", request, options));
  }
}

export class SandboxService {
  constructor(private readonly transport: Transport) {}

  async createSandbox(request: Init<messages.CreateSandboxRequest>, options?: CallOptions): Promise<messages.SandboxResponse> {
    return decode(schema, "SandboxResponse", await this.transport.call("/tidemark.v1.SandboxService/CreateSandbox", request, options));
  }

  async getSandbox(request: Init<messages.GetSandboxRequest>, options?: CallOptions): Promise<messages.SandboxResponse> {
    return decode(schema, "SandboxResponse", await this.transport.call("/tidemark.v1.SandboxService/GetSandbox", request, options));
  }

  async listSandboxes(request: Init<messages.ListSandboxesRequest>, options?: CallOptions): Promise<messages.ListSandboxesResponse> {
    return decode(schema, "ListSandboxesResponse", await this.transport.call("/tidemark.v1.SandboxService/ListSandboxes", request, options));
  }

  async listCheckpoints(request: Init<messages.ListCheckpointsRequest>, options?: CallOptions): Promise<messages.ListSnapshotsResponse> {
    return decode(schema, "ListSnapshotsResponse", await this.transport.call("/tidemark.v1.SandboxService/ListCheckpoints", request, options));
  }

  async confirmSandbox(request: Init<messages.ConfirmSandboxRequest>, options?: CallOptions): Promise<messages.ConfirmSandboxResponse> {
    return decode(schema, "ConfirmSandboxResponse", await this.transport.call("/tidemark.v1.SandboxService/ConfirmSandbox", request, options));
  }

  async closeSandbox(request: Init<messages.CloseSandboxRequest>, options?: CallOptions): Promise<messages.CloseSandboxResponse> {
    return decode(schema, "CloseSandboxResponse", await this.transport.call("/tidemark.v1.SandboxService/CloseSandbox", request, options));
  }

  async rollBackSandbox(request: Init<messages.RollBackSandboxRequest>, options?: CallOptions): Promise<messages.SandboxResponse> {
    return decode(schema, "SandboxResponse", await this.transport.call("/tidemark.v1.SandboxService/RollBackSandbox", request, options));
  }

  async setSandboxExpiry(request: Init<messages.SetSandboxExpiryRequest>, options?: CallOptions): Promise<messages.SandboxResponse> {
    return decode(schema, "SandboxResponse", await this.transport.call("/tidemark.v1.SandboxService/SetSandboxExpiry", request, options));
  }

  async deleteSandbox(request: Init<messages.DeleteSandboxRequest>, options?: CallOptions): Promise<messages.SandboxResponse> {
    return decode(schema, "SandboxResponse", await this.transport.call("/tidemark.v1.SandboxService/DeleteSandbox", request, options));
  }

  async undeleteSandbox(request: Init<messages.UndeleteSandboxRequest>, options?: CallOptions): Promise<messages.SandboxResponse> {
    return decode(schema, "SandboxResponse", await this.transport.call("/tidemark.v1.SandboxService/UndeleteSandbox", request, options));
  }

  async createSandboxes(request: Init<messages.CreateSandboxesRequest>, options?: CallOptions): Promise<messages.SandboxesResponse> {
    return decode(schema, "SandboxesResponse", await this.transport.call("/tidemark.v1.SandboxService/CreateSandboxes", request, options));
  }

  async deleteSandboxes(request: Init<messages.DeleteSandboxesRequest>, options?: CallOptions): Promise<messages.SandboxesResponse> {
    return decode(schema, "SandboxesResponse", await this.transport.call("/tidemark.v1.SandboxService/DeleteSandboxes", request, options));
  }
}

export class TenantService {
  constructor(private readonly transport: Transport) {}

  async listNamespaces(request: Init<messages.ListNamespacesRequest>, options?: CallOptions): Promise<messages.ListNamespacesResponse> {
    return decode(schema, "ListNamespacesResponse", await this.transport.call("/tidemark.v1.TenantService/ListNamespaces", request, options));
  }

  async getNamespace(request: Init<messages.GetNamespaceRequest>, options?: CallOptions): Promise<messages.GetNamespaceResponse> {
    return decode(schema, "GetNamespaceResponse", await this.transport.call("/tidemark.v1.TenantService/GetNamespace", request, options));
  }

  async listEvents(request: Init<messages.ListEventsRequest>, options?: CallOptions): Promise<messages.ListEventsResponse> {
    return decode(schema, "ListEventsResponse", await this.transport.call("/tidemark.v1.TenantService/ListEvents", request, options));
  }

  async getQuota(request: Init<messages.GetQuotaRequest>, options?: CallOptions): Promise<messages.GetQuotaResponse> {
    return decode(schema, "GetQuotaResponse", await this.transport.call("/tidemark.v1.TenantService/GetQuota", request, options));
  }

  async setQuota(request: Init<messages.SetQuotaRequest>, options?: CallOptions): Promise<messages.SetQuotaResponse> {
    return decode(schema, "SetQuotaResponse", await this.transport.call("/tidemark.v1.TenantService/SetQuota", request, options));
  }

  async setRetention(request: Init<messages.SetRetentionRequest>, options?: CallOptions): Promise<messages.SetRetentionResponse> {
    return decode(schema, "SetRetentionResponse", await this.transport.call("/tidemark.v1.TenantService/SetRetention", request, options));
  }

  async planRetention(request: Init<messages.PlanRetentionRequest>, options?: CallOptions): Promise<messages.PlanRetentionResponse> {
    return decode(schema, "PlanRetentionResponse", await this.transport.call("/tidemark.v1.TenantService/PlanRetention", request, options));
  }

  async prune(request: Init<messages.PruneRequest>, options?: CallOptions): Promise<messages.PruneResponse> {
    return decode(schema, "PruneResponse", await this.transport.call("/tidemark.v1.TenantService/Prune", request, options));
  }

  async setExpiry(request: Init<messages.SetExpiryRequest>, options?: CallOptions): Promise<messages.SetExpiryResponse> {
    return decode(schema, "SetExpiryResponse", await this.transport.call("/tidemark.v1.TenantService/SetExpiry", request, options));
  }

  async setTrash(request: Init<messages.SetTrashRequest>, options?: CallOptions): Promise<messages.SetTrashResponse> {
    return decode(schema, "SetTrashResponse", await this.transport.call("/tidemark.v1.TenantService/SetTrash", request, options));
  }

  async planDeletion(request: Init<messages.PlanDeletionRequest>, options?: CallOptions): Promise<messages.PlanDeletionResponse> {
    return decode(schema, "PlanDeletionResponse", await this.transport.call("/tidemark.v1.TenantService/PlanDeletion", request, options));
  }

  async deleteNamespace(request: Init<messages.DeleteNamespaceRequest>, options?: CallOptions): Promise<messages.DeleteNamespaceResponse> {
    return decode(schema, "DeleteNamespaceResponse", await this.transport.call("/tidemark.v1.TenantService/DeleteNamespace", request, options));
  }

  async beginChange(request: Init<messages.BeginChangeRequest>, options?: CallOptions): Promise<messages.BeginChangeResponse> {
    return decode(schema, "BeginChangeResponse", await this.transport.call("/tidemark.v1.TenantService/BeginChange", request, options));
  }
}

const schema: Schema = {
  Actor: {
    credential: { type: "string" },
    name: { type: "string" },
    holder: { type: "string" },
    grantedBy: { type: "string" },
  },
  AddLayersRequest: {
    token: { type: "string" },
    holder: { type: "string" },
    parent: { type: "string" },
    layers: { type: "LayerSpec", shape: "list" },
    presign: { type: "boolean" },
    hold: { type: "string" },
    namespace: { type: "string" },
    merge: { type: "boolean" },
    beside: { type: "string" },
    durable: { type: "boolean" },
    ticket: { type: "Uint8Array" },
    receipt: { type: "Uint8Array" },
    grant: { type: "string" },
    citedHolds: { type: "string", shape: "list" },
    caller: { type: "Caller", shape: "optional" },
    encryptionKey: { type: "Uint8Array" },
    unwanted: { type: "boolean" },
  },
  AddLayersResponse: {
    hold: { type: "Hold", shape: "optional" },
    layers: { type: "Layer", shape: "list" },
    popularParent: { type: "boolean" },
  },
  AgentWait: {
    what: { type: "string" },
    waitedMs: { type: "number" },
    cause: { type: "string" },
  },
  AnswerRollCallRequest: {
    holder: { type: "string" },
    ticket: { type: "Uint8Array" },
    answers: { type: "bigint" },
  },
  AnswerRollCallResponse: {
    rollCall: { type: "bigint" },
    groups: { type: "Progress", shape: "list" },
    checkHolds: { type: "boolean" },
    ticket: { type: "Uint8Array" },
  },
  ApiKey: {
    id: { type: "string" },
    name: { type: "string" },
    read: { type: "string", shape: "list" },
    write: { type: "string", shape: "list" },
    signsGrants: { type: "boolean" },
    admin: { type: "boolean" },
    expiresUnixMs: { type: "number" },
    revoked: { type: "boolean" },
    metrics: { type: "boolean" },
    hosts: { type: "string", shape: "list" },
  },
  AskVmRequest: {
    name: { type: "string" },
    id: { type: "bigint" },
    token: { type: "string" },
    question: { type: "string" },
  },
  AskVmResponse: {
    answer: { type: "string" },
  },
  AttachFirecrackerRequest: {
    name: { type: "string" },
    id: { type: "bigint" },
    firecracker: { type: "Firecracker", shape: "optional" },
    paused: { type: "boolean" },
    loadOptions: { type: "string" },
    force: { type: "boolean" },
  },
  AttachFirecrackerResponse: {
    loaded: { type: "boolean" },
    untracked: { type: "string" },
  },
  AttachVmRequest: {
    name: { type: "string" },
    id: { type: "bigint" },
    firecracker: { type: "Firecracker", shape: "optional" },
    qemu: { type: "Qemu", shape: "optional" },
  },
  AttachVmResponse: {
  },
  AwaitCaptureRequest: {
    name: { type: "string" },
    id: { type: "bigint" },
    token: { type: "string" },
  },
  AwaitCaptureResponse: {
    snapshot: { type: "Snapshot", shape: "optional" },
  },
  BeginChangeRequest: {
    token: { type: "string" },
    expiryOf: { type: "string" },
    ignoreDate: { type: "boolean" },
    toCopy: { type: "boolean" },
  },
  BeginChangeResponse: {
  },
  Caller: {
    credential: { type: "string" },
    name: { type: "string" },
    role: { type: "string" },
    read: { type: "string", shape: "list" },
    write: { type: "string", shape: "list" },
    signsGrants: { type: "boolean" },
  },
  CancelPinsRequest: {
    holder: { type: "string" },
    shard: { type: "number" },
    tokens: { type: "string", shape: "list" },
  },
  CancelPinsResponse: {
    holds: { type: "string", shape: "map" },
  },
  CaptureVolumeRequest: {
    checkpoint: { type: "CheckpointVolumeRequest", shape: "optional" },
  },
  CaptureVolumeResponse: {
    id: { type: "bigint" },
    token: { type: "string" },
    pauseUs: { type: "number" },
    dirtyMemoryBytes: { type: "number" },
  },
  CheckPassRequest: {
    text: { type: "string" },
  },
  CheckPassResponse: {
    bearer: { type: "Caller", shape: "optional" },
    refusal: { type: "string" },
    managesHost: { type: "boolean" },
    grants: { type: "boolean" },
  },
  CheckpointVolumeRequest: {
    name: { type: "string" },
    id: { type: "bigint" },
    token: { type: "string" },
    idIsLookedUp: { type: "boolean" },
    namespace: { type: "string" },
    labels: { type: "string", shape: "map" },
    last: { type: "boolean" },
    template: { type: "boolean" },
    ttlMs: { type: "number" },
    firecracker: { type: "Firecracker", shape: "optional" },
    qemu: { type: "Qemu", shape: "optional" },
    noVm: { type: "NoVm", shape: "optional" },
    asIs: { type: "boolean" },
    acceptLoss: { type: "boolean" },
    startedUnixMs: { type: "number" },
    saveAs: { type: "string" },
  },
  CheckpointVolumeResponse: {
    snapshot: { type: "Snapshot", shape: "optional" },
    pauseUs: { type: "number" },
    dirtyMemoryBytes: { type: "number" },
  },
  CloseSandboxRequest: {
    sandbox: { type: "string" },
    generation: { type: "bigint" },
    holder: { type: "string" },
    receipt: { type: "Uint8Array" },
    ticket: { type: "Uint8Array" },
    durable: { type: "boolean" },
  },
  CloseSandboxResponse: {
    settlement: { type: "Settlement", shape: "optional" },
  },
  CloseVolumeRequest: {
    name: { type: "string" },
    id: { type: "bigint" },
    discard: { type: "boolean" },
  },
  CloseVolumeResponse: {
    wasOpen: { type: "boolean" },
  },
  ConfirmGroupRequest: {
    shard: { type: "number" },
  },
  ConfirmGroupResponse: {
    group: { type: "bigint" },
  },
  ConfirmSandboxRequest: {
    sandbox: { type: "string" },
    generation: { type: "bigint" },
    holder: { type: "string" },
    receipt: { type: "Uint8Array" },
  },
  ConfirmSandboxResponse: {
    provisional: { type: "boolean" },
  },
  CreateApiKeyRequest: {
    key: { type: "ApiKey", shape: "optional" },
    token: { type: "string" },
    manyQuotas: { type: "boolean" },
  },
  CreateApiKeyResponse: {
    key: { type: "ApiKey", shape: "optional" },
    secret: { type: "string" },
  },
  CreateSandboxRequest: {
    token: { type: "string" },
    name: { type: "string" },
    source: { type: "string" },
    ttlMs: { type: "number" },
    sourceName: { type: "string" },
    labels: { type: "string", shape: "map" },
    caller: { type: "Caller", shape: "optional" },
  },
  CreateSandboxesRequest: {
    token: { type: "string" },
    names: { type: "string", shape: "list" },
    source: { type: "string" },
    ttlMs: { type: "number" },
    sourceName: { type: "string" },
    labels: { type: "string", shape: "map" },
    caller: { type: "Caller", shape: "optional" },
  },
  CreateVolumeRequest: {
    name: { type: "string" },
    files: { type: "number", shape: "map" },
    memory: { type: "string", shape: "optional" },
    grant: { type: "string" },
    token: { type: "string" },
    startedUnixMs: { type: "number" },
  },
  CreateVolumeResponse: {
    volume: { type: "Volume", shape: "optional" },
  },
  DeleteNamespaceRequest: {
    namespace: { type: "string" },
    skipTrash: { type: "boolean" },
    pageToken: { type: "string" },
    caller: { type: "Caller", shape: "optional" },
  },
  DeleteNamespaceResponse: {
    snapshots: { type: "number" },
    sandboxes: { type: "number" },
    left: { type: "Leftover", shape: "list" },
    nextPageToken: { type: "string" },
  },
  DeleteSandboxRequest: {
    token: { type: "string" },
    sandbox: { type: "string" },
    expectedGeneration: { type: "bigint" },
    expectedSequence: { type: "bigint" },
    trashForMs: { type: "number" },
    trashMode: { type: "string", zero: "TRASH_MODE_UNSPECIFIED" },
    undeletions: { type: "bigint" },
    caller: { type: "Caller", shape: "optional" },
  },
  DeleteSandboxesRequest: {
    token: { type: "string" },
    requests: { type: "DeleteSandboxRequest", shape: "list" },
    caller: { type: "Caller", shape: "optional" },
  },
  DeleteSnapshotRequest: {
    snapshot: { type: "string" },
    replacedBy: { type: "string" },
    inFavourOf: { type: "string", shape: "list" },
    pruning: { type: "boolean" },
    caller: { type: "Caller", shape: "optional" },
    trashForMs: { type: "number" },
    trashMode: { type: "string", zero: "TRASH_MODE_UNSPECIFIED" },
    undeletions: { type: "bigint", shape: "optional" },
    names: { type: "string", shape: "list" },
    afterRefusal: { type: "bigint", shape: "optional" },
    sameFiles: { type: "boolean" },
  },
  DeleteSnapshotResponse: {
    replacedBy: { type: "string" },
    unknown: { type: "boolean" },
    spared: { type: "boolean" },
    trashedUntilUnixMs: { type: "number" },
    uncitedRefusal: { type: "DeletionRefusal", shape: "optional" },
  },
  DeletionRefusal: {
    serial: { type: "bigint" },
    ageMs: { type: "number" },
  },
  Denial: {
    unixMs: { type: "number" },
    who: { type: "Actor", shape: "optional" },
    call: { type: "string" },
    why: { type: "string" },
    count: { type: "number" },
  },
  Event: {
    id: { type: "string" },
    kind: { type: "string" },
    unixMs: { type: "number" },
    snapshot: { type: "Snapshot", shape: "optional" },
    cause: { type: "string" },
    replacedBy: { type: "string" },
    host: { type: "string" },
    holder: { type: "string" },
  },
  ExtendVolumeRequest: {
    name: { type: "string" },
    grant: { type: "string" },
    id: { type: "bigint" },
  },
  ExtendVolumeResponse: {
    volume: { type: "Volume", shape: "optional" },
  },
  FenceHostRequest: {
    holder: { type: "string" },
    reason: { type: "string" },
    rebooted: { type: "boolean" },
    caller: { type: "Caller", shape: "optional" },
    evenIfAlive: { type: "boolean" },
    token: { type: "string" },
  },
  FenceHostResponse: {
  },
  FenceHostsRequest: {
    holders: { type: "string", shape: "list" },
    reason: { type: "string" },
    evenIfAlive: { type: "boolean" },
    token: { type: "string" },
    caller: { type: "Caller", shape: "optional" },
  },
  FenceHostsResponse: {
  },
  FindPeersRequest: {
    hold: { type: "string" },
    proof: { type: "Uint8Array" },
    layers: { type: "string", shape: "list" },
    address: { type: "string" },
    zone: { type: "string" },
    caller: { type: "Caller", shape: "optional" },
  },
  FindPeersResponse: {
    peers: { type: "HostPeer", shape: "list" },
    readers: { type: "LayerReaders", shape: "list" },
    permit: { type: "Uint8Array" },
    key: { type: "Uint8Array" },
    keyAgeMs: { type: "number" },
  },
  Firecracker: {
    socket: { type: "string" },
    directory: { type: "string" },
  },
  Fork: {
    name: { type: "string" },
    sandbox: { type: "string" },
    grant: { type: "string" },
  },
  ForkVolumeRequest: {
    checkpoint: { type: "CheckpointVolumeRequest", shape: "optional" },
    children: { type: "Fork", shape: "list" },
    capture: { type: "string" },
    grant: { type: "string" },
  },
  ForkVolumeResponse: {
    children: { type: "Volume", shape: "list" },
    capture: { type: "CaptureVolumeResponse", shape: "optional" },
  },
  GetAgentStatusRequest: {
  },
  GetAgentStatusResponse: {
    version: { type: "string" },
    holder: { type: "string" },
    mount: { type: "string" },
    serverPid: { type: "number" },
    volumes: { type: "number" },
    residentBytes: { type: "number" },
    lacks: { type: "string", shape: "list" },
    problems: { type: "Problem", shape: "list" },
    waits: { type: "AgentWait", shape: "list" },
    cordoned: { type: "boolean" },
    peerAddress: { type: "string" },
    bytesFromStore: { type: "number" },
    bytesFromPeers: { type: "number" },
    bytesToPeers: { type: "number" },
  },
  GetCallerRequest: {
  },
  GetCallerResponse: {
    caller: { type: "Caller", shape: "optional" },
    grants: { type: "boolean" },
  },
  GetHoldRequest: {
    hold: { type: "string" },
    proof: { type: "Uint8Array" },
    countShared: { type: "boolean" },
    durable: { type: "boolean" },
    ticket: { type: "Uint8Array" },
    receipt: { type: "Uint8Array" },
    caller: { type: "Caller", shape: "optional" },
    provenLayer: { type: "string" },
  },
  GetHoldResponse: {
    hold: { type: "Hold", shape: "optional" },
    chain: { type: "Layer", shape: "list" },
    renewal: { type: "Renewal", shape: "optional" },
    unconfirmed: { type: "boolean" },
    sharedLayers: { type: "number" },
    lost: { type: "boolean" },
    missing: { type: "boolean" },
    recovering: { type: "boolean" },
    encryptionKey: { type: "Uint8Array" },
  },
  GetLayerRequest: {
    layer: { type: "string" },
    suspect: { type: "boolean" },
    citedHolds: { type: "string", shape: "list" },
  },
  GetLayerResponse: {
    layer: { type: "Layer", shape: "optional" },
  },
  GetNameRequest: {
    name: { type: "string" },
    citedHolds: { type: "string", shape: "list" },
  },
  GetNameResponse: {
    snapshot: { type: "string" },
  },
  GetNamespaceRequest: {
    namespace: { type: "string" },
    fresh: { type: "boolean" },
    withTime: { type: "boolean" },
  },
  GetNamespaceResponse: {
    namespace: { type: "Namespace", shape: "optional" },
    nowUnixMs: { type: "number" },
  },
  GetQuotaRequest: {
    scope: { type: "QuotaScope", shape: "optional" },
  },
  GetQuotaResponse: {
    own: { type: "Quota", shape: "optional" },
    inForce: { type: "Quota", shape: "optional" },
    usage: { type: "Usage", shape: "optional" },
  },
  GetSandboxRequest: {
    sandbox: { type: "string" },
    orGone: { type: "boolean" },
    caller: { type: "Caller", shape: "optional" },
  },
  GetSnapshotRequest: {
    snapshot: { type: "string" },
    onlyIfIntact: { type: "boolean" },
    insteadOf: { type: "string", shape: "list" },
    orTrashed: { type: "boolean" },
    citedHolds: { type: "string", shape: "list" },
  },
  GetSnapshotResponse: {
    snapshot: { type: "Snapshot", shape: "optional" },
    chain: { type: "Layer", shape: "list" },
    intact: { type: "boolean" },
    hot: { type: "boolean" },
  },
  GetTopologyRequest: {
    brief: { type: "boolean" },
    shards: { type: "number", shape: "list" },
    knownVersion: { type: "string" },
    listOpenShards: { type: "boolean" },
  },
  GetTopologyResponse: {
    repository: { type: "string" },
    nodes: { type: "string", shape: "list" },
    leaders: { type: "string", shape: "list" },
    nowUnixMs: { type: "number" },
    leaderOf: { type: "string", shape: "map" },
    protocol: { type: "number" },
    issuesTickets: { type: "boolean" },
    openShards: { type: "number", shape: "list" },
    version: { type: "string" },
  },
  HeartbeatCredential: {
    id: { type: "string" },
    root: { type: "string" },
    expiresUnixMs: { type: "number" },
  },
  HeartbeatRequest: {
    holder: { type: "string" },
    problems: { type: "string", shape: "list" },
    agent: { type: "boolean" },
    rollCall: { type: "bigint" },
    sender: { type: "bigint" },
    sequence: { type: "bigint" },
    beat: { type: "bigint" },
    leaving: { type: "boolean" },
    credential: { type: "HeartbeatCredential", shape: "optional" },
  },
  HeartbeatResponse: {
    intervalMs: { type: "number" },
  },
  Hold: {
    id: { type: "string" },
    holder: { type: "string" },
    layer: { type: "string" },
    token: { type: "string" },
    released: { type: "boolean" },
    terms: { type: "Terms", shape: "optional" },
    settlement: { type: "Settlement", shape: "optional" },
  },
  Holder: {
    id: { type: "string" },
    host: { type: "string" },
    bootId: { type: "string" },
    fenced: { type: "boolean" },
    fenceReason: { type: "string" },
    fencedUnixMs: { type: "number" },
    watched: { type: "boolean" },
    unheardMs: { type: "number" },
    suspect: { type: "boolean" },
    suspectSinceUnixMs: { type: "number" },
    notFencedBecause: { type: "string" },
    notYetHeard: { type: "boolean" },
    beat: { type: "bigint" },
    fencedBy: { type: "Actor", shape: "optional" },
  },
  HostPeer: {
    address: { type: "string" },
    zone: { type: "string" },
  },
  ImageSource: {
    source: { type: "string" },
    platform: { type: "string" },
    username: { type: "string" },
    password: { type: "string" },
  },
  ImportImageRequest: {
    image: { type: "ImageSource", shape: "optional" },
    size: { type: "number" },
    memoryBytes: { type: "number" },
    base: { type: "string" },
    namespace: { type: "string" },
    labels: { type: "string", shape: "map" },
    ttlMs: { type: "number" },
    grant: { type: "string" },
    token: { type: "string" },
    startedUnixMs: { type: "number" },
  },
  ImportImageResponse: {
    snapshot: { type: "Snapshot", shape: "optional" },
  },
  InspectImageRequest: {
    image: { type: "ImageSource", shape: "optional" },
    size: { type: "number" },
  },
  InspectImageResponse: {
    id: { type: "string" },
    stages: { type: "string", shape: "list" },
    config: { type: "string" },
  },
  Layer: {
    id: { type: "string" },
    parent: { type: "string" },
    spec: { type: "LayerSpec", shape: "optional" },
    state: { type: "string", zero: "LAYER_STATE_UNSPECIFIED" },
    key: { type: "string" },
    transfer: { type: "Transfer", shape: "optional" },
  },
  LayerReaders: {
    peers: { type: "number", shape: "list" },
  },
  LayerSpec: {
    kind: { type: "string" },
    size: { type: "number" },
    sha256: { type: "string" },
    partSize: { type: "number" },
    partSha256: { type: "string", shape: "list" },
    spread: { type: "boolean" },
  },
  Leftover: {
    what: { type: "string" },
    why: { type: "string" },
    undeletions: { type: "bigint" },
  },
  ListApiKeysRequest: {
    pageToken: { type: "string" },
  },
  ListApiKeysResponse: {
    keys: { type: "ApiKey", shape: "list" },
    nextPageToken: { type: "string" },
  },
  ListCheckpointsRequest: {
    sandbox: { type: "string" },
    pageSize: { type: "number" },
    pageToken: { type: "string" },
    caller: { type: "Caller", shape: "optional" },
  },
  ListDenialsRequest: {
    sinceUnixMs: { type: "number" },
  },
  ListDenialsResponse: {
    denials: { type: "Denial", shape: "list" },
  },
  ListEventsRequest: {
    namespace: { type: "string" },
    cursor: { type: "string" },
    fromNow: { type: "boolean" },
    pageSize: { type: "number" },
  },
  ListEventsResponse: {
    events: { type: "Event", shape: "list" },
    cursor: { type: "string" },
    more: { type: "boolean" },
  },
  ListHoldersRequest: {
    host: { type: "string" },
    pageSize: { type: "number" },
    pageToken: { type: "string" },
  },
  ListHoldersResponse: {
    holders: { type: "Holder", shape: "list" },
    nextPageToken: { type: "string" },
  },
  ListHoldsRequest: {
    holder: { type: "string" },
    pageSize: { type: "number" },
    pageToken: { type: "string" },
  },
  ListHoldsResponse: {
    holds: { type: "Hold", shape: "list" },
    nextPageToken: { type: "string" },
    shardsInDoubt: { type: "number", shape: "list" },
  },
  ListNamesRequest: {
    prefix: { type: "string" },
    snapshot: { type: "string" },
    pageSize: { type: "number" },
    pageToken: { type: "string" },
  },
  ListNamesResponse: {
    names: { type: "Name", shape: "list" },
    nextPageToken: { type: "string" },
    hasHidden: { type: "boolean" },
  },
  ListNamespacesRequest: {
    prefix: { type: "string" },
    pageSize: { type: "number" },
    pageToken: { type: "string" },
    namespaces: { type: "string", shape: "list" },
    withSnapshots: { type: "boolean" },
    trashed: { type: "boolean" },
  },
  ListNamespacesResponse: {
    namespaces: { type: "Namespace", shape: "list" },
    nextPageToken: { type: "string" },
  },
  ListRevokedRequest: {
  },
  ListRevokedResponse: {
    credentials: { type: "string", shape: "list" },
    nowUnixMs: { type: "number" },
    unconfirmed: { type: "boolean" },
  },
  ListSandboxesRequest: {
    namespace: { type: "string" },
    deleted: { type: "boolean" },
    pageSize: { type: "number" },
    pageToken: { type: "string" },
    host: { type: "string" },
    labels: { type: "string", shape: "map" },
    parent: { type: "string" },
    caller: { type: "Caller", shape: "optional" },
  },
  ListSandboxesResponse: {
    sandboxes: { type: "Sandbox", shape: "list" },
    nextPageToken: { type: "string" },
  },
  ListSnapshotsRequest: {
    namespace: { type: "string" },
    pageSize: { type: "number" },
    pageToken: { type: "string" },
    labels: { type: "string", shape: "map" },
    sizes: { type: "boolean" },
    trashed: { type: "boolean" },
    withMissing: { type: "boolean" },
    onlyIfIntact: { type: "boolean" },
    knowsWriters: { type: "boolean" },
    findPushes: { type: "boolean" },
  },
  ListSnapshotsResponse: {
    snapshots: { type: "Snapshot", shape: "list" },
    nextPageToken: { type: "string" },
    leftOut: { type: "number" },
    lastLeftOut: { type: "string" },
  },
  ListVolumesRequest: {
    startedUnixMs: { type: "number" },
    name: { type: "string" },
  },
  ListVolumesResponse: {
    volumes: { type: "Volume", shape: "list" },
  },
  Mark: {
    writer: { type: "string" },
    step: { type: "number" },
  },
  Name: {
    name: { type: "string" },
    snapshot: { type: "string" },
  },
  Namespace: {
    name: { type: "string" },
    usage: { type: "Usage", shape: "optional" },
    quota: { type: "Quota", shape: "optional" },
    retention: { type: "RetentionRule", shape: "optional" },
    leastTrashMs: { type: "number" },
  },
  NewSandbox: {
    name: { type: "string" },
    source: { type: "string" },
    ttlMs: { type: "number" },
  },
  NoVm: {
  },
  OpenVolumeRequest: {
    name: { type: "string" },
    snapshot: { type: "string" },
    memory: { type: "string", shape: "optional" },
    vmm: { type: "string" },
    force: { type: "boolean" },
    grant: { type: "string" },
    forkOf: { type: "string" },
    forkOfId: { type: "bigint" },
    token: { type: "string" },
    startedUnixMs: { type: "number" },
    sandbox: { type: "string" },
    takeOver: { type: "bigint" },
    source: { type: "string" },
    ttlMs: { type: "number" },
    durable: { type: "boolean" },
  },
  OpenVolumeResponse: {
    volume: { type: "Volume", shape: "optional" },
  },
  OpenedSandbox: {
    id: { type: "string" },
    name: { type: "string" },
    generation: { type: "bigint" },
    sequence: { type: "bigint" },
    head: { type: "string" },
    provisional: { type: "boolean" },
    receipt: { type: "Uint8Array" },
    settlement: { type: "Settlement", shape: "optional" },
    deposed: { type: "boolean" },
    anchors: { type: "number" },
  },
  PackedChain: {
    repository: { type: "string" },
    shards: { type: "number", shape: "list" },
    serials: { type: "number", shape: "list" },
    kindNames: { type: "string", shape: "list" },
    kinds: { type: "number", shape: "list" },
    sizes: { type: "number", shape: "list" },
    sha256s: { type: "Uint8Array" },
    partSizes: { type: "number", shape: "list" },
    spread: { type: "boolean", shape: "list" },
  },
  PackedURLs: {
    prefixes: { type: "string", shape: "list" },
    queries: { type: "string", shape: "list" },
    places: { type: "number", shape: "list" },
    signatures: { type: "Uint8Array" },
  },
  PinRequest: {
    token: { type: "string" },
    holder: { type: "string" },
    snapshot: { type: "string", shape: "optional" },
    layer: { type: "string", shape: "optional" },
    sandbox: { type: "string", shape: "optional" },
    newSandbox: { type: "NewSandbox", shape: "optional" },
    takeOver: { type: "bigint" },
    earlyHold: { type: "boolean" },
    sandboxName: { type: "string" },
    receipt: { type: "Uint8Array" },
    presign: { type: "boolean" },
    packUrls: { type: "boolean" },
    packed: { type: "boolean" },
    grant: { type: "string" },
    citedHolds: { type: "string", shape: "list" },
    caller: { type: "Caller", shape: "optional" },
    lostHold: { type: "string" },
    lostProof: { type: "Uint8Array" },
    citedSandbox: { type: "string" },
    encryptionKey: { type: "Uint8Array" },
    durable: { type: "boolean" },
    ticket: { type: "Uint8Array" },
    unwanted: { type: "boolean" },
    checksReceipts: { type: "boolean" },
  },
  PinResponse: {
    hold: { type: "Hold", shape: "optional" },
    opened: { type: "OpenedSandbox", shape: "optional" },
    marks: { type: "Mark", shape: "list" },
    chain: { type: "Layer", shape: "list" },
    renewal: { type: "Renewal", shape: "optional" },
    packedUrls: { type: "PackedURLs", shape: "optional" },
    packedChain: { type: "PackedChain", shape: "optional" },
    encryptionKey: { type: "Uint8Array" },
    popular: { type: "boolean" },
    hot: { type: "boolean" },
    publishedUnixMs: { type: "number" },
  },
  PlanDeletionRequest: {
    namespace: { type: "string" },
    snapshots: { type: "string", shape: "list" },
    everything: { type: "boolean" },
  },
  PlanDeletionResponse: {
    freedBytes: { type: "number" },
    freedLayers: { type: "number" },
    snapshots: { type: "number" },
    sandboxes: { type: "number" },
    incomplete: { type: "boolean" },
  },
  PlanRetentionRequest: {
    namespace: { type: "string" },
    rule: { type: "RetentionRule", shape: "optional" },
  },
  PlanRetentionResponse: {
    examined: { type: "number" },
    byRule: { type: "number" },
    byExpiry: { type: "number" },
    named: { type: "number" },
    snapshots: { type: "Snapshot", shape: "list" },
    incomplete: { type: "boolean" },
    abandoned: { type: "number" },
    abandonedSnapshots: { type: "Snapshot", shape: "list" },
  },
  PrepareQemuRequest: {
    name: { type: "string" },
    id: { type: "bigint" },
    version: { type: "string" },
    force: { type: "boolean" },
  },
  PrepareQemuResponse: {
    memory: { type: "string" },
    memoryBytes: { type: "number" },
    socket: { type: "string" },
    state: { type: "string" },
    hasGenerationId: { type: "boolean" },
  },
  Problem: {
    kind: { type: "string" },
    what: { type: "string" },
    advice: { type: "string" },
  },
  Progress: {
    shard: { type: "number" },
    group: { type: "bigint" },
    shippedBelow: { type: "bigint" },
    awaits: { type: "bigint" },
  },
  PruneRequest: {
    namespace: { type: "string" },
    rule: { type: "RetentionRule", shape: "optional" },
    keepNone: { type: "boolean" },
    dryRun: { type: "boolean" },
    only: { type: "string", shape: "list" },
    nowUnixMs: { type: "number" },
    pageToken: { type: "string" },
    skipTrash: { type: "boolean" },
    caller: { type: "Caller", shape: "optional" },
  },
  PruneResponse: {
    snapshots: { type: "Pruned", shape: "list" },
    nextPageToken: { type: "string" },
    examined: { type: "number" },
    abandoned: { type: "number" },
    nowUnixMs: { type: "number" },
    incomplete: { type: "boolean" },
  },
  Pruned: {
    snapshot: { type: "Snapshot", shape: "optional" },
    outcome: { type: "string" },
    inFavourOf: { type: "string", shape: "list" },
  },
  PublishRequest: {
    token: { type: "string" },
    holder: { type: "string" },
    head: { type: "string" },
    namespace: { type: "string" },
    labels: { type: "string", shape: "map" },
    follows: { type: "string" },
    copyOf: { type: "string" },
    createdUnixMs: { type: "number" },
    ttlMs: { type: "number" },
    beganUnixMs: { type: "number" },
    writer: { type: "string" },
    step: { type: "number" },
    firstHolder: { type: "string" },
    beganConfirmed: { type: "boolean" },
    marks: { type: "Mark", shape: "list" },
    fork: { type: "boolean" },
    checkpoint: { type: "SandboxCheckpoint", shape: "optional" },
    uploaded: { type: "boolean" },
    citedHolds: { type: "string", shape: "list" },
    caller: { type: "Caller", shape: "optional" },
    encryptionKey: { type: "Uint8Array" },
  },
  PublishResponse: {
    snapshot: { type: "Snapshot", shape: "optional" },
    opened: { type: "OpenedSandbox", shape: "optional" },
  },
  Qemu: {
    socket: { type: "string" },
  },
  Quota: {
    bytes: { type: "number", shape: "optional" },
    snapshots: { type: "number", shape: "optional" },
    names: { type: "number", shape: "optional" },
    openUploads: { type: "number", shape: "optional" },
    holders: { type: "number", shape: "optional" },
  },
  QuotaScope: {
    namespace: { type: "string", shape: "optional" },
    host: { type: "string", shape: "optional" },
    namespaceDefault: { type: "boolean", shape: "optional" },
    hostDefault: { type: "boolean", shape: "optional" },
  },
  RegisterHostRequest: {
    host: { type: "string" },
    bootId: { type: "string" },
    leaveRoom: { type: "boolean" },
    command: { type: "string", zero: "COMMAND_STATE_UNSPECIFIED" },
  },
  RegisterHostResponse: {
    holder: { type: "string" },
    fenced: { type: "boolean" },
    intervalMs: { type: "number" },
  },
  ReleaseRequest: {
    hold: { type: "string" },
    byOperator: { type: "boolean" },
    durable: { type: "boolean" },
    forAnother: { type: "boolean" },
    forAnotherToken: { type: "string" },
    ticket: { type: "Uint8Array" },
    receipt: { type: "Uint8Array" },
  },
  ReleaseResponse: {
    settlement: { type: "Settlement", shape: "optional" },
  },
  Renewal: {
    afterMs: { type: "number" },
    proof: { type: "Uint8Array" },
  },
  RetentionRule: {
    labels: { type: "string", shape: "map" },
    olderThanMs: { type: "number" },
    keepLast: { type: "number" },
    perLabel: { type: "string" },
    acrossLabels: { type: "boolean" },
    abandonedAfterMs: { type: "number" },
  },
  ReturnTicketRequest: {
    holder: { type: "string" },
    enrolment: { type: "string" },
  },
  ReturnTicketResponse: {
  },
  RevokeRequest: {
    credential: { type: "string" },
    stored: { type: "boolean" },
  },
  RevokeResponse: {
  },
  RollBackSandboxRequest: {
    token: { type: "string" },
    sandbox: { type: "string" },
    expectedGeneration: { type: "bigint" },
    expectedSequence: { type: "bigint" },
    toSequence: { type: "bigint" },
    caller: { type: "Caller", shape: "optional" },
  },
  RollBackVolumeRequest: {
    name: { type: "string" },
    id: { type: "bigint" },
    token: { type: "string" },
    capture: { type: "string", shape: "optional" },
    snapshot: { type: "string", shape: "optional" },
    start: { type: "boolean", shape: "optional" },
    labels: { type: "string", shape: "map" },
    grant: { type: "string" },
  },
  RollBackVolumeResponse: {
    volume: { type: "Volume", shape: "optional" },
    capture: { type: "CaptureVolumeResponse", shape: "optional" },
  },
  Sandbox: {
    id: { type: "string" },
    name: { type: "string" },
    namespace: { type: "string" },
    generation: { type: "bigint" },
    sequence: { type: "bigint" },
    head: { type: "string" },
    baseLayer: { type: "string" },
    writer: { type: "string" },
    writerHost: { type: "string" },
    createdUnixMs: { type: "number" },
    expiresUnixMs: { type: "number" },
    expiryVersion: { type: "number" },
    deleted: { type: "boolean" },
    trashedUntilUnixMs: { type: "number" },
    deletedUnixMs: { type: "number" },
    undeletions: { type: "bigint" },
    labels: { type: "string", shape: "map" },
    parent: { type: "string" },
    ownBytes: { type: "number" },
  },
  SandboxCheckpoint: {
    sandbox: { type: "string" },
    generation: { type: "bigint" },
    expectedSequence: { type: "bigint" },
    stayOpen: { type: "boolean" },
    name: { type: "string" },
    rollsBack: { type: "boolean" },
    receipt: { type: "Uint8Array" },
  },
  SandboxResponse: {
    sandbox: { type: "Sandbox", shape: "optional" },
    anchors: { type: "number" },
  },
  SandboxResult: {
    sandbox: { type: "Sandbox", shape: "optional" },
    reason: { type: "string" },
    cause: { type: "string" },
    message: { type: "string" },
  },
  SandboxesResponse: {
    results: { type: "SandboxResult", shape: "list" },
  },
  ScheduleCheckpointsRequest: {
    checkpoint: { type: "CheckpointVolumeRequest", shape: "optional" },
    everyMs: { type: "number" },
  },
  ScheduleCheckpointsResponse: {
  },
  SealRequest: {
    layer: { type: "string" },
    uploaded: { type: "boolean" },
    citedHolds: { type: "string", shape: "list" },
    caller: { type: "Caller", shape: "optional" },
  },
  SealResponse: {
  },
  SetCordonRequest: {
    cordoned: { type: "boolean" },
  },
  SetCordonResponse: {
  },
  SetExpiryRequest: {
    token: { type: "string" },
    snapshot: { type: "string" },
    ttlMs: { type: "number" },
    acceptRetention: { type: "boolean" },
    retriedToken: { type: "string" },
  },
  SetExpiryResponse: {
    snapshot: { type: "Snapshot", shape: "optional" },
  },
  SetNameRequest: {
    token: { type: "string" },
    name: { type: "string" },
    snapshot: { type: "string" },
    expected: { type: "string", shape: "optional" },
    retriedToken: { type: "string" },
  },
  SetNameResponse: {
    previous: { type: "string" },
  },
  SetQuotaRequest: {
    token: { type: "string" },
    scope: { type: "QuotaScope", shape: "optional" },
    quota: { type: "Quota", shape: "optional" },
    only: { type: "string", shape: "list" },
  },
  SetQuotaResponse: {
    pendingShards: { type: "number", shape: "list" },
  },
  SetRetentionRequest: {
    token: { type: "string" },
    namespace: { type: "string" },
    rule: { type: "RetentionRule", shape: "optional" },
    skipTrash: { type: "boolean" },
  },
  SetRetentionResponse: {
  },
  SetSandboxExpiryRequest: {
    token: { type: "string" },
    sandbox: { type: "string" },
    expectedExpiryVersion: { type: "number" },
    ttlMs: { type: "number" },
    caller: { type: "Caller", shape: "optional" },
  },
  SetTrashRequest: {
    token: { type: "string" },
    namespace: { type: "string" },
    leastTrashMs: { type: "number" },
    caller: { type: "Caller", shape: "optional" },
  },
  SetTrashResponse: {
  },
  SetVmPausedRequest: {
    name: { type: "string" },
    id: { type: "bigint" },
    paused: { type: "boolean" },
  },
  SetVmPausedResponse: {
  },
  Settlement: {
    progress: { type: "Progress", shape: "list" },
    receipt: { type: "Uint8Array" },
  },
  Snapshot: {
    id: { type: "string" },
    head: { type: "string" },
    namespace: { type: "string" },
    labels: { type: "string", shape: "map" },
    deleted: { type: "boolean" },
    createdUnixMs: { type: "number" },
    size: { type: "number" },
    depth: { type: "number" },
    missing: { type: "boolean" },
    expiresUnixMs: { type: "number" },
    latestCreatedUnixMs: { type: "number" },
    beganUnixMs: { type: "number" },
    writer: { type: "string" },
    step: { type: "number" },
    uploadBeganUnixMs: { type: "number" },
    publishedBy: { type: "Actor", shape: "optional" },
    marks: { type: "Mark", shape: "list" },
    finishedPush: { type: "boolean" },
    releasedUnixMs: { type: "number" },
    sandboxHead: { type: "boolean" },
    sandbox: { type: "string" },
    sequence: { type: "bigint" },
    sandboxExpiresUnixMs: { type: "number" },
    sandboxDeleted: { type: "boolean" },
    spared: { type: "boolean" },
    undeletedUnixMs: { type: "number" },
    trashedUntilUnixMs: { type: "number" },
    deletedUnixMs: { type: "number" },
    formerNames: { type: "string", shape: "list" },
    undeletions: { type: "bigint" },
    replacedBy: { type: "string" },
  },
  StartVmRequest: {
    name: { type: "string" },
    id: { type: "bigint" },
    machine: { type: "string" },
    force: { type: "boolean" },
  },
  StartVmResponse: {
    resumed: { type: "boolean" },
  },
  StopVmRequest: {
    name: { type: "string" },
    id: { type: "bigint" },
  },
  StopVmResponse: {
  },
  SuspendVolumeRequest: {
    checkpoint: { type: "CheckpointVolumeRequest", shape: "optional" },
  },
  SuspendVolumeResponse: {
    snapshot: { type: "string" },
  },
  TakeTicketRequest: {
    token: { type: "string" },
    holder: { type: "string" },
    journal: { type: "string" },
    durable: { type: "boolean" },
  },
  TakeTicketResponse: {
    ticket: { type: "Uint8Array" },
    groups: { type: "Progress", shape: "list" },
  },
  Terms: {
    key: { type: "string" },
    token: { type: "string" },
    snapshot: { type: "string" },
    namespace: { type: "string" },
    labels: { type: "string", shape: "map" },
    hostLabels: { type: "string", shape: "list" },
    deadlineUnixMs: { type: "number" },
    sandbox: { type: "string" },
    takeOver: { type: "bigint" },
    mayRollBack: { type: "boolean" },
    rootVersion: { type: "number" },
  },
  Transfer: {
    url: { type: "string" },
    headers: { type: "string", shape: "map" },
    parts: { type: "Transfer", shape: "list" },
  },
  UndeleteSandboxRequest: {
    token: { type: "string" },
    sandbox: { type: "string" },
    expectedGeneration: { type: "bigint" },
    caller: { type: "Caller", shape: "optional" },
  },
  UndeleteSnapshotRequest: {
    snapshot: { type: "string" },
    undeletions: { type: "bigint" },
    names: { type: "string", shape: "list" },
  },
  UndeleteSnapshotResponse: {
    snapshot: { type: "Snapshot", shape: "optional" },
  },
  Usage: {
    storedBytes: { type: "number" },
    snapshots: { type: "number" },
    names: { type: "number" },
    openUploads: { type: "number" },
    openUploadBytes: { type: "number" },
    holders: { type: "number" },
  },
  Volume: {
    name: { type: "string" },
    id: { type: "bigint" },
    path: { type: "string" },
    snapshot: { type: "string" },
    files: { type: "number", shape: "map" },
    memory: { type: "string" },
    depth: { type: "number" },
    dirtyBytes: { type: "number" },
    storedBytes: { type: "number" },
    visibleBytes: { type: "number" },
    error: { type: "string" },
    terms: { type: "Terms", shape: "optional" },
    sandbox: { type: "OpenedSandbox", shape: "optional" },
    checkpointEveryMs: { type: "number" },
    recovered: { type: "boolean" },
    keepsState: { type: "boolean" },
    machine: { type: "string" },
    waitingCaptures: { type: "number" },
    saveAs: { type: "string" },
  },
  WarmSnapshotRequest: {
    snapshot: { type: "string" },
    grant: { type: "string" },
    memory: { type: "string", shape: "optional" },
    workingSetOnly: { type: "boolean" },
  },
  WarmSnapshotResponse: {
    fetchedBytes: { type: "number" },
    leftOutBytes: { type: "number" },
  },
};
