#pragma once

#include "monitor/request_router.h"

namespace kobalt {

/// Routes the methods of disk_key_methods.h.
void add_key_routes(RequestRouter& router);

}  // namespace kobalt
