#pragma once

#include "monitor/request_router.h"

namespace kobalt {

// Route the methods of trash_methods.h, snapshot_group_methods.h and audit_log_methods.h.

void add_trash_routes(RequestRouter& router);
void add_snapshot_group_routes(RequestRouter& router);
void add_audit_routes(RequestRouter& router);
void add_backup_routes(RequestRouter& router);

}  // namespace kobalt
