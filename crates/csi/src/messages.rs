//! The fields of CSI 1's messages that this driver uses, and those of kubelet's registration.
//!
//! A field's number follows the one before it, unless it is given. On the wire a `oneof` is a set of optional
//! fields, and an enumeration is a number, so they are written as those. Secrets are left out, and so never logged.

#![expect(missing_docs, reason = "the specification describes them, under the same names")]

use std::collections::BTreeMap;

use prost::Message;

pub type Texts = BTreeMap<String, String>;

#[derive(Clone, PartialEq, Message)]
pub struct Empty {}

#[derive(Clone, PartialEq, Message)]
pub struct GetPluginInfoResponse {
    #[prost(string)]
    pub name: String,
    #[prost(string)]
    pub vendor_version: String,
}

/// The answer of all three services about what they can do.
#[derive(Clone, PartialEq, Message)]
pub struct Capabilities {
    #[prost(message, repeated)]
    pub capabilities: Vec<Capability>,
}

#[derive(Clone, PartialEq, Message)]
pub struct Capability {
    /// For the plugin as a whole, this is called `service`.
    #[prost(message)]
    pub rpc: Option<Type>,
    #[prost(message)]
    pub volume_expansion: Option<Type>,
}

#[derive(Clone, PartialEq, Message)]
pub struct Type {
    #[prost(int32)]
    pub r#type: i32,
}

impl Capabilities {
    pub fn of(types: &[i32]) -> Self {
        let one = |&r#type| Capability { rpc: Some(Type { r#type }), volume_expansion: None };
        Self { capabilities: types.iter().map(one).collect() }
    }
}

#[derive(Clone, PartialEq, Message)]
pub struct VolumeCapability {
    #[prost(message)]
    pub block: Option<Empty>,
    #[prost(message)]
    pub mount: Option<MountVolume>,
    #[prost(message)]
    pub access_mode: Option<AccessMode>,
}

#[derive(Clone, PartialEq, Message)]
pub struct MountVolume {
    #[prost(string)]
    pub fs_type: String,
    #[prost(string, repeated)]
    pub mount_flags: Vec<String>,
}

#[derive(Clone, PartialEq, Message)]
pub struct AccessMode {
    #[prost(int32)]
    pub mode: i32,
}

impl AccessMode {
    pub const SINGLE_NODE_WRITER: i32 = 1;
    pub const SINGLE_NODE_SINGLE_WRITER: i32 = 6;
    pub const SINGLE_NODE_MULTI_WRITER: i32 = 7;
}

#[derive(Clone, Copy, PartialEq, Message)]
pub struct CapacityRange {
    #[prost(int64)]
    pub required_bytes: i64,
    #[prost(int64)]
    pub limit_bytes: i64,
}

#[derive(Clone, PartialEq, Message)]
pub struct VolumeContentSource {
    #[prost(message)]
    pub snapshot: Option<Id>,
    #[prost(message)]
    pub volume: Option<Id>,
}

/// Any message that only names a volume or a snapshot.
#[derive(Clone, PartialEq, Message)]
pub struct Id {
    #[prost(string)]
    pub id: String,
}

#[derive(Clone, PartialEq, Message)]
pub struct Volume {
    #[prost(int64)]
    pub capacity_bytes: i64,
    #[prost(string)]
    pub volume_id: String,
    #[prost(message, tag = 4)]
    pub content_source: Option<VolumeContentSource>,
}

#[derive(Clone, PartialEq, Message)]
pub struct CreateVolumeRequest {
    #[prost(string)]
    pub name: String,
    #[prost(message)]
    pub capacity_range: Option<CapacityRange>,
    #[prost(message, repeated)]
    pub volume_capabilities: Vec<VolumeCapability>,
    #[prost(btree_map = "string, string")]
    pub parameters: Texts,
    #[prost(message, tag = 6)]
    pub volume_content_source: Option<VolumeContentSource>,
    #[prost(btree_map = "string, string", tag = 8)]
    pub mutable_parameters: Texts,
}

#[derive(Clone, PartialEq, Message)]
pub struct CreateVolumeResponse {
    #[prost(message)]
    pub volume: Option<Volume>,
}

#[derive(Clone, PartialEq, Message)]
pub struct ControllerPublishVolumeRequest {
    #[prost(string)]
    pub volume_id: String,
    #[prost(string)]
    pub node_id: String,
    #[prost(message)]
    pub volume_capability: Option<VolumeCapability>,
    #[prost(bool)]
    pub readonly: bool,
}

#[derive(Clone, PartialEq, Message)]
pub struct ControllerPublishVolumeResponse {
    #[prost(btree_map = "string, string")]
    pub publish_context: Texts,
}

#[derive(Clone, PartialEq, Message)]
pub struct ControllerUnpublishVolumeRequest {
    #[prost(string)]
    pub volume_id: String,
    #[prost(string)]
    pub node_id: String,
}

#[derive(Clone, PartialEq, Message)]
pub struct ValidateVolumeCapabilitiesRequest {
    #[prost(string)]
    pub volume_id: String,
    #[prost(message, repeated, tag = 3)]
    pub volume_capabilities: Vec<VolumeCapability>,
}

#[derive(Clone, PartialEq, Message)]
pub struct ValidateVolumeCapabilitiesResponse {
    #[prost(message)]
    pub confirmed: Option<Confirmed>,
    #[prost(string)]
    pub message: String,
}

#[derive(Clone, PartialEq, Message)]
pub struct Confirmed {
    #[prost(message, repeated, tag = 2)]
    pub volume_capabilities: Vec<VolumeCapability>,
}

#[derive(Clone, PartialEq, Message)]
pub struct ListVolumesRequest {
    #[prost(int32)]
    pub max_entries: i32,
    #[prost(string)]
    pub starting_token: String,
}

#[derive(Clone, PartialEq, Message)]
pub struct ListVolumesResponse {
    #[prost(message, repeated)]
    pub entries: Vec<VolumeEntry>,
    #[prost(string)]
    pub next_token: String,
}

#[derive(Clone, PartialEq, Message)]
pub struct VolumeEntry {
    #[prost(message)]
    pub volume: Option<Volume>,
}

#[derive(Clone, PartialEq, Message)]
pub struct ControllerModifyVolumeRequest {
    #[prost(string)]
    pub volume_id: String,
    #[prost(btree_map = "string, string", tag = 3)]
    pub mutable_parameters: Texts,
}

#[derive(Clone, PartialEq, Message)]
pub struct GetCapacityRequest {
    #[prost(message, repeated)]
    pub volume_capabilities: Vec<VolumeCapability>,
    #[prost(btree_map = "string, string")]
    pub parameters: Texts,
}

#[derive(Clone, PartialEq, Message)]
pub struct GetCapacityResponse {
    #[prost(int64)]
    pub available_capacity: i64,
}

#[derive(Clone, PartialEq, Message)]
pub struct CreateSnapshotRequest {
    #[prost(string)]
    pub source_volume_id: String,
    #[prost(string)]
    pub name: String,
    #[prost(btree_map = "string, string", tag = 4)]
    pub parameters: Texts,
}

/// The answer to `CreateSnapshot`, and an entry of `ListSnapshots`.
#[derive(Clone, PartialEq, Message)]
pub struct SnapshotEntry {
    #[prost(message)]
    pub snapshot: Option<Snapshot>,
}

#[derive(Clone, PartialEq, Message)]
pub struct Snapshot {
    #[prost(int64)]
    pub size_bytes: i64,
    #[prost(string)]
    pub snapshot_id: String,
    #[prost(string)]
    pub source_volume_id: String,
    #[prost(message)]
    pub creation_time: Option<Timestamp>,
    #[prost(bool)]
    pub ready_to_use: bool,
}

#[derive(Clone, PartialEq, Message)]
pub struct Timestamp {
    #[prost(int64)]
    pub seconds: i64,
    #[prost(int32)]
    pub nanos: i32,
}

#[derive(Clone, PartialEq, Message)]
pub struct ListSnapshotsRequest {
    #[prost(int32)]
    pub max_entries: i32,
    #[prost(string)]
    pub starting_token: String,
    #[prost(string)]
    pub source_volume_id: String,
    #[prost(string)]
    pub snapshot_id: String,
}

#[derive(Clone, PartialEq, Message)]
pub struct ListSnapshotsResponse {
    #[prost(message, repeated)]
    pub entries: Vec<SnapshotEntry>,
    #[prost(string)]
    pub next_token: String,
}

#[derive(Clone, PartialEq, Message)]
pub struct ControllerExpandVolumeRequest {
    #[prost(string)]
    pub volume_id: String,
    #[prost(message)]
    pub capacity_range: Option<CapacityRange>,
    #[prost(message, tag = 4)]
    pub volume_capability: Option<VolumeCapability>,
}

#[derive(Clone, PartialEq, Message)]
pub struct ControllerExpandVolumeResponse {
    #[prost(int64)]
    pub capacity_bytes: i64,
    #[prost(bool)]
    pub node_expansion_required: bool,
}

#[derive(Clone, PartialEq, Message)]
pub struct NodeStageVolumeRequest {
    #[prost(string)]
    pub volume_id: String,
    #[prost(btree_map = "string, string")]
    pub publish_context: Texts,
    #[prost(string)]
    pub staging_target_path: String,
    #[prost(message)]
    pub volume_capability: Option<VolumeCapability>,
}

#[derive(Clone, PartialEq, Message)]
pub struct NodePublishVolumeRequest {
    #[prost(string)]
    pub volume_id: String,
    #[prost(btree_map = "string, string")]
    pub publish_context: Texts,
    #[prost(string)]
    pub staging_target_path: String,
    #[prost(string)]
    pub target_path: String,
    #[prost(message)]
    pub volume_capability: Option<VolumeCapability>,
    #[prost(bool)]
    pub readonly: bool,
}

/// The request of `NodeUnstageVolume`, `NodeUnpublishVolume` and `NodeGetVolumeStats`.
#[derive(Clone, PartialEq, Message)]
pub struct VolumeAtPath {
    #[prost(string)]
    pub volume_id: String,
    #[prost(string)]
    pub path: String,
}

#[derive(Clone, PartialEq, Message)]
pub struct NodeGetVolumeStatsResponse {
    #[prost(message, repeated)]
    pub usage: Vec<VolumeUsage>,
    #[prost(message)]
    pub volume_condition: Option<VolumeCondition>,
}

#[derive(Clone, PartialEq, Message)]
pub struct VolumeUsage {
    #[prost(int64)]
    pub available: i64,
    #[prost(int64)]
    pub total: i64,
    #[prost(int64)]
    pub used: i64,
    #[prost(int32)]
    pub unit: i32,
}

impl VolumeUsage {
    pub const BYTES: i32 = 1;
    pub const INODES: i32 = 2;
}

#[derive(Clone, PartialEq, Message)]
pub struct VolumeCondition {
    #[prost(bool)]
    pub abnormal: bool,
    #[prost(string)]
    pub message: String,
}

#[derive(Clone, PartialEq, Message)]
pub struct NodeExpandVolumeRequest {
    #[prost(string)]
    pub volume_id: String,
    #[prost(string)]
    pub volume_path: String,
    #[prost(message)]
    pub capacity_range: Option<CapacityRange>,
    #[prost(string)]
    pub staging_target_path: String,
}

#[derive(Clone, PartialEq, Message)]
pub struct NodeExpandVolumeResponse {
    #[prost(int64)]
    pub capacity_bytes: i64,
}

#[derive(Clone, PartialEq, Message)]
pub struct NodeGetInfoResponse {
    #[prost(string)]
    pub node_id: String,
}

/// With no endpoint, kubelet goes on using the socket on which it has asked.
#[derive(Clone, PartialEq, Message)]
pub struct PluginInfo {
    #[prost(string)]
    pub r#type: String,
    #[prost(string)]
    pub name: String,
    #[prost(string, repeated, tag = 4)]
    pub supported_versions: Vec<String>,
}

#[derive(Clone, PartialEq, Message)]
pub struct RegistrationStatus {
    #[prost(bool)]
    pub plugin_registered: bool,
    #[prost(string)]
    pub error: String,
}
