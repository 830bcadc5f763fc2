// An external fio engine that is a vhost-user-blk front end, for machines without libblkio.
// --filename is the socket. With --thread, the jobs of one socket each get a queue of its device.
// Like a guest's driver, it uses event indexes and sleeps until an interrupt. It never polls.
//
// It needs the headers of the installed fio's version, after their `./configure`:
//   gcc -O2 -shared -fPIC -D_GNU_SOURCE -I FIO -include FIO/config-host.h engine.c -o engine.so

#include <linux/virtio_blk.h>
#include <linux/virtio_config.h>
#include <linux/virtio_ring.h>
#include <pthread.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/un.h>

#include "fio.h"

enum {
  kSetFeatures = 2,
  kSetOwner = 3,
  kSetQueueSize = 8,
  kSetQueueAddresses = 9,
  kSetQueueBase = 10,
  kSetQueueKick = 12,
  kSetQueueCall = 13,
  kGetProtocolFeatures = 15,
  kSetProtocolFeatures = 16,
  kSetQueueEnabled = 18,
  kAddMemoryRegion = 37,
  kProtocolFeaturesBit = 30,
  kMemorySlotsBit = 15,
  kQueueSize = 1024,
  // The header, the data and the status.
  kDescriptorsPerRequest = 3,
  kMaxDepth = kQueueSize / kDescriptorsPerRequest,
  kMaxDeviceCount = 64,
  kControlBytes = 64 << 10,
};

struct Device {
  const char* path;
  int socket;
  unsigned queue_count;
};

// The start of a job's shared memory. The data buffers follow at kControlBytes.
struct Control {
  _Alignas(4096) char rings[40 << 10];
  struct {
    _Alignas(64) struct virtio_blk_outhdr header;
    uint8_t status;
  } requests[kMaxDepth];
};
_Static_assert(sizeof(struct Control) <= kControlBytes, "kControlBytes is too small");

struct Queue {
  struct Control* control;
  struct vring ring;
  int kick;
  int call;
  // Watches `call`, which the back end makes non-blocking.
  int epoll;
  uint16_t available_index;
  uint16_t used_index;
  struct io_u* requests[kMaxDepth];
  struct io_u* completions[kMaxDepth];
};

static pthread_mutex_t device_mutex = PTHREAD_MUTEX_INITIALIZER;
static struct Device devices[kMaxDeviceCount];

static void require_success(bool is_success, const char* operation) {
  if (!is_success) {
    log_err("vhost-user: %s failed: %s\n", operation, strerror(errno));
    exit(1);
  }
}

// Attaches `descriptor` unless it is negative.
static void send_request(int socket, uint32_t type, const void* payload, uint32_t payload_bytes,
                         int descriptor) {
  uint32_t header[] = {type, 1, payload_bytes};
  struct iovec parts[] = {{header, sizeof(header)}, {(void*)payload, payload_bytes}};
  _Alignas(struct cmsghdr) char control[CMSG_SPACE(sizeof(int))] = {0};
  struct msghdr message = {.msg_iov = parts, .msg_iovlen = 2};
  if (descriptor >= 0) {
    message.msg_control = control;
    message.msg_controllen = sizeof(control);
    *CMSG_FIRSTHDR(&message) = (struct cmsghdr){CMSG_LEN(sizeof(int)), SOL_SOCKET, SCM_RIGHTS};
    memcpy(CMSG_DATA(CMSG_FIRSTHDR(&message)), &descriptor, sizeof(int));
  }
  require_success(sendmsg(socket, &message, MSG_NOSIGNAL) > 0, "sendmsg");
}

static void send_number(int socket, uint32_t type, uint64_t number, int descriptor) {
  send_request(socket, type, &number, sizeof(number), descriptor);
}

// Also waits until the back end has processed all earlier requests.
static void query_protocol_features(int socket) {
  char reply[20];
  send_request(socket, kGetProtocolFeatures, NULL, 0, -1);
  require_success(recv(socket, reply, sizeof(reply), MSG_WAITALL) == sizeof(reply), "recv");
}

static struct Device* open_device(const char* path) {
  struct Device* device = devices;
  while (device->path != NULL && strcmp(device->path, path) != 0) {
    require_success(++device < devices + kMaxDeviceCount, "adding a device");
  }
  if (device->path == NULL) {
    struct sockaddr_un address = {.sun_family = AF_UNIX};
    strncpy(address.sun_path, path, sizeof(address.sun_path) - 1);
    *device = (struct Device){strdup(path), socket(AF_UNIX, SOCK_STREAM, 0), 0};
    require_success(connect(device->socket, (void*)&address, sizeof(address)) == 0, "connect");
    send_request(device->socket, kSetOwner, NULL, 0, -1);
    query_protocol_features(device->socket);
    send_number(device->socket, kSetProtocolFeatures, 1ULL << kMemorySlotsBit, -1);
    send_number(
        device->socket, kSetFeatures,
        1ULL << VIRTIO_F_VERSION_1 | 1ULL << VIRTIO_RING_F_EVENT_IDX | 1ULL << kProtocolFeaturesBit,
        -1);
  }
  return device;
}

static void start_queue(struct Queue* queue, const char* path, int memory_file, size_t size_bytes) {
  pthread_mutex_lock(&device_mutex);
  struct Device* device = open_device(path);
  const int socket = device->socket;
  const uint64_t index = device->queue_count++;
  const uint64_t base = (uintptr_t)queue->control;
  const uint64_t region[] = {0, base, size_bytes, base, 0};
  const uint64_t addresses[] = {index, (uintptr_t)queue->ring.desc, (uintptr_t)queue->ring.used,
                                (uintptr_t)queue->ring.avail, 0};
  send_request(socket, kAddMemoryRegion, region, sizeof(region), memory_file);
  send_number(socket, kSetQueueSize, index | (uint64_t)kQueueSize << 32, -1);
  send_number(socket, kSetQueueBase, index, -1);
  send_request(socket, kSetQueueAddresses, addresses, sizeof(addresses), -1);
  send_number(socket, kSetQueueCall, index, queue->call);
  send_number(socket, kSetQueueKick, index, queue->kick);
  send_number(socket, kSetQueueEnabled, index | 1ULL << 32, -1);
  query_protocol_features(socket);
  pthread_mutex_unlock(&device_mutex);
}

// The memory and the descriptors remain until the process exits.
static int allocate_memory(struct thread_data* job, size_t data_bytes) {
  require_success(job->o.iodepth <= kMaxDepth, "checking iodepth");
  const size_t size_bytes = (kControlBytes + data_bytes + 4095) & ~(size_t)4095;
  const int memory_file = memfd_create("guest", 0);
  require_success(ftruncate(memory_file, size_bytes) == 0, "ftruncate");
  struct Queue* queue = job->io_ops_data = calloc(1, sizeof(struct Queue));
  queue->control =
      mmap(NULL, size_bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE, memory_file, 0);
  require_success(queue->control != MAP_FAILED, "mmap");
  vring_init(&queue->ring, kQueueSize, queue->control->rings, 4096);
  queue->kick = eventfd(0, 0);
  queue->call = eventfd(0, 0);
  queue->epoll = epoll_create1(0);
  struct epoll_event event = {.events = EPOLLIN | EPOLLET};
  require_success(epoll_ctl(queue->epoll, EPOLL_CTL_ADD, queue->call, &event) == 0, "epoll_ctl");
  job->orig_buffer = (char*)queue->control + kControlBytes;
  start_queue(queue, job->files[0]->file_name, memory_file, size_bytes);
  return 0;
}

static enum fio_q_status queue_request(struct thread_data* job, struct io_u* request) {
  struct Queue* queue = job->io_ops_data;
  const bool is_read = request->ddir == DDIR_READ;
  const bool has_data = is_read || request->ddir == DDIR_WRITE;
  require_success(has_data || ddir_sync(request->ddir), "checking the request's direction");
  typeof(&queue->control->requests[0]) slot = &queue->control->requests[request->index];
  slot->header.type = is_read ? VIRTIO_BLK_T_IN : has_data ? VIRTIO_BLK_T_OUT : VIRTIO_BLK_T_FLUSH;
  slot->header.sector = has_data ? request->offset / 512 : 0;
  slot->status = VIRTIO_BLK_S_IOERR;
  const uint16_t head = request->index * kDescriptorsPerRequest;
  struct vring_desc* chain = &queue->ring.desc[head];
  chain[0] = (struct vring_desc){(uintptr_t)&slot->header, sizeof(slot->header), VRING_DESC_F_NEXT,
                                 head + (has_data ? 1 : 2)};
  chain[1] = (struct vring_desc){(uintptr_t)request->xfer_buf, request->xfer_buflen,
                                 VRING_DESC_F_NEXT | (is_read ? VRING_DESC_F_WRITE : 0), head + 2};
  chain[2] = (struct vring_desc){(uintptr_t)&slot->status, 1, VRING_DESC_F_WRITE, 0};
  queue->requests[request->index] = request;
  queue->ring.avail->ring[queue->available_index++ % kQueueSize] = head;
  return FIO_Q_QUEUED;
}

static int commit_requests(struct thread_data* job) {
  struct Queue* queue = job->io_ops_data;
  const uint16_t previous_index = queue->ring.avail->idx;
  __atomic_store_n(&queue->ring.avail->idx, queue->available_index, __ATOMIC_SEQ_CST);
  const uint16_t event_index = __atomic_load_n(&vring_avail_event(&queue->ring), __ATOMIC_SEQ_CST);
  if (vring_need_event(event_index, queue->available_index, previous_index)) {
    eventfd_write(queue->kick, 1);
  }
  return 0;
}

static bool has_completion(const struct Queue* queue) {
  return __atomic_load_n(&queue->ring.used->idx, __ATOMIC_SEQ_CST) != queue->used_index;
}

static int collect_completions(struct thread_data* job, unsigned min_count, unsigned max_count,
                               const struct timespec* timeout) {
  struct Queue* queue = job->io_ops_data;
  unsigned count = 0;
  while (count < max_count) {
    if (has_completion(queue)) {
      const unsigned index =
          queue->ring.used->ring[queue->used_index++ % kQueueSize].id / kDescriptorsPerRequest;
      struct io_u* request = queue->completions[count++] = queue->requests[index];
      request->error = queue->control->requests[index].status == VIRTIO_BLK_S_OK ? 0 : EIO;
    } else if (count >= min_count) {
      break;
    } else {
      __atomic_store_n(&vring_used_event(&queue->ring), queue->used_index, __ATOMIC_SEQ_CST);
      if (!has_completion(queue)) {
        epoll_wait(queue->epoll, &(struct epoll_event){0}, 1, -1);
      }
    }
  }
  return count;
}

static struct io_u* get_completion(struct thread_data* job, int index) {
  return ((struct Queue*)job->io_ops_data)->completions[index];
}

static int open_file(struct thread_data* job, struct fio_file* file) { return 0; }

static void keep_memory(struct thread_data* job) {}

struct ioengine_ops ioengine = {
    .name = "vhost-user",
    .version = FIO_IOOPS_VERSION,
    .flags = FIO_DISKLESSIO | FIO_NOEXTEND | FIO_NODISKUTIL,
    .iomem_alloc = allocate_memory,
    .iomem_free = keep_memory,
    .open_file = open_file,
    .queue = queue_request,
    .commit = commit_requests,
    .getevents = collect_completions,
    .event = get_completion,
};
