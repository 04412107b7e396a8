"""Which message types each certificate role may send."""

from livestage.protocol import inference, messages, replication, trace
from livestage.protocol.messages import Message
from livestage.transport.frames import COORDINATOR_ONLY_TYPES, list_message_types
from livestage.transport.identity import CertificateRole

PERMITTED_TYPES: dict[CertificateRole, frozenset[type[Message]]] = {
    CertificateRole.COORDINATOR: COORDINATOR_ONLY_TYPES
    | {messages.ReadRequest, messages.ReadResponse, replication.TermConfirmed},
    CertificateRole.WORKER: frozenset(list_message_types()) - COORDINATOR_ONLY_TYPES,
    CertificateRole.OPERATOR: frozenset(
        {
            messages.PinRequest,
            messages.PinResponse,
            messages.PinRelease,
            messages.RecordOffer,
            messages.SplitOffer,
            messages.ReadRequest,
            messages.ReadResponse,
            trace.TraceRequest,
            inference.InferenceRequest,
        }
    ),
}
"""A role that is not a key cannot connect."""
