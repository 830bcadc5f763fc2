#pragma once

#include "api/api_call.h"

namespace kobalt {

OperationTable list_backup_operations();

}  // namespace kobalt
