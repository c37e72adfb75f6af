// Carries datagrams between the machines of a run, for networks that cost processor time for each packet. What a peer
// has sent in one call crosses as one large packet, and arrives as the same datagrams. Nothing waits for company.
#pragma once

#include <cstdint>
#include <string>

// Makes the device `name`, and sends what is routed to it by `device` to `port` at its destination. Returns only if it
// fails. Needs Linux 6.2.
void run_trunk(const std::string& name, const std::string& device, std::uint16_t port);
