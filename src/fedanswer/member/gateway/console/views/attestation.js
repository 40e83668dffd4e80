// What the gateway verified about the enclave, in plain words.

import { tags } from "../dom.js";
import { formatTime } from "../messages.js";
import { getRequest } from "../state.js";
import { renderDescriptions, renderDisclosure, renderNotice } from "./components.js";

const { code, h3, p, section } = tags;

const STATEMENTS = [
  "Code that the members approved wrote this answer. Each member checked that before it replied.",
  "A majority of replicas saved it, and the gateway verified its signed receipt.",
];
const SIMULATION_WARNING =
  "Software stands in for the secure hardware, so whoever administers the enclave machines " +
  "could read this answer or forge this evidence.";

export function renderAttestation({ id, audit }) {
  const { value, error } = getRequest("details");
  const attestation = value?.attestation;
  return section(
    { class: "card stack small", "aria-label": "Attestation" },
    h3("What was attested"),
    !value && !error && p({ class: "muted progress" }, "Verifying the receipt…"),
    error && renderNotice("error", "Receipt not verified.", error.isTransient && "Retrying…"),
    STATEMENTS.map((statement) => attestation && p(statement)),
    attestation?.is_simulated &&
      renderNotice("warning", "The hardware is simulated.", SIMULATION_WARNING),
    renderDisclosure(
      "Technical details",
      renderDescriptions({
        "Answer ID": code(id),
        Policy: `Version ${audit.policy_version}, quorum of ${audit.quorum}`,
        "Service ID": code(audit.service_id),
        "Code that wrote the answer": code(audit.measurement),
        "Code that signed the receipt": attestation && code(attestation.measurement),
        Platform: attestation?.platform,
        "Evidence issued": attestation && formatTime(attestation.issued_at),
      }),
    ),
  );
}
