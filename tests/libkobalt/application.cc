// An application of libkobalt that forks, runs out of memory, polls rarely or exits. The argument
// names the scenario. It uses the volume "disk" of at least 32 MiB, and aborts if the library
// misbehaves.

#include <kobalt/kobalt.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <map>
#include <string>
#include <vector>

#include "base/check.h"

namespace {

constexpr std::uint32_t kBlockBytes = 4096;

class Application {
 public:
  Application() {
    KOBALT_CHECK(kobalt_create_client(nullptr, "application", &client) == 0);
    complete_operation(kobalt_submit_attach(client, "disk", KOBALT_ATTACH_FORCE, &volume, nullptr));
  }
  Application(const Application&) = delete;
  Application& operator=(const Application&) = delete;
  ~Application() { kobalt_destroy_client(client); }

  /// Returns the status of the next completion, or that of the failed wait.
  [[nodiscard]] int wait_for_completion() const {
    kobalt_completion completion{};
    const int count = kobalt_wait_completions(client, &completion, 1, -1);
    return count < 0 ? count : completion.status;
  }

  void complete_operation(int submit_status) const {
    KOBALT_CHECK(submit_status == 0 && wait_for_completion() == 0);
  }

  void write_block(char value) const {
    const std::string block(kBlockBytes, value);
    complete_operation(kobalt_submit_write(volume, 0, block.data(), kBlockBytes, nullptr));
  }

  void check_block(char expected) const {
    std::string block(kBlockBytes, '?');
    complete_operation(kobalt_submit_read(volume, 0, block.data(), kBlockBytes, nullptr));
    KOBALT_CHECK(block == std::string(kBlockBytes, expected));
  }

  kobalt_client* client = nullptr;
  kobalt_volume* volume = nullptr;
};

void set_address_space_limit(rlim_t limit_bytes) {
  const rlimit limit{limit_bytes, RLIM_INFINITY};
  KOBALT_CHECK(::setrlimit(RLIMIT_AS, &limit) == 0);
}

rlim_t get_address_space_bytes() {
  rlim_t page_count = 0;
  std::ifstream("/proc/self/statm") >> page_count;
  return page_count * ::getpagesize();
}

void use_client_in_child() {
  const Application application;
  application.write_block('a');
  const pid_t pid = ::fork();
  if (pid == 0) {
    const std::string block(kBlockBytes, 'c');
    KOBALT_CHECK(kobalt_submit_write(application.volume, 0, block.data(), kBlockBytes, nullptr) ==
                 -ECHILD);
    KOBALT_CHECK(kobalt_submit_detach(application.volume, nullptr) == -ECHILD);
    KOBALT_CHECK(kobalt_get_poll_descriptor(application.client) == -ECHILD);
    KOBALT_CHECK(application.wait_for_completion() == -ECHILD);
    kobalt_destroy_client(application.client);
    ::_exit(0);
  }
  int status = -1;
  KOBALT_CHECK(::waitpid(pid, &status, 0) == pid && status == 0);
  application.check_block('a');
  application.write_block('p');
  application.check_block('p');
}

void exhaust_memory_with_writes() {
  const Application application;
  application.write_block('a');
  const std::vector<char> data(KOBALT_MAX_IO_BYTES, 'w');
  set_address_space_limit(get_address_space_bytes() + (4 * data.size()));
  int pending_count = 0;
  int status = 0;
  while ((status = kobalt_submit_write(application.volume, 0, data.data(), data.size(), nullptr)) ==
         0) {
    ++pending_count;
  }
  KOBALT_CHECK(status == -ENOMEM && pending_count > 0);
  for (; pending_count > 0; --pending_count) {
    KOBALT_CHECK(application.wait_for_completion() == 0);
  }
  application.check_block('w');
  application.write_block('b');
  application.check_block('b');
}

void exhaust_memory_with_reads() {
  {
    const Application application;
    std::vector<char> data(KOBALT_MAX_IO_BYTES, 'a');
    application.write_block('a');
    set_address_space_limit(get_address_space_bytes());
    int status = 0;
    while (status == 0) {
      status = kobalt_submit_read(application.volume, 0, data.data(), data.size(), nullptr);
    }
    set_address_space_limit(RLIM_INFINITY);
    KOBALT_CHECK(status == -ENOMEM && application.wait_for_completion() == -ENOMEM);
  }
  Application().check_block('a');
}

void use_library_in_exit_handler() {
  KOBALT_CHECK(std::atexit([] {
                 const Application application;
                 KOBALT_CHECK(kobalt_submit_attach(application.client, nullptr, 0, nullptr,
                                                   nullptr) == -EINVAL);
                 application.check_block('a');
               }) == 0);
  const Application application;
  KOBALT_CHECK(kobalt_submit_attach(application.client, nullptr, 0, nullptr, nullptr) == -EINVAL);
  application.write_block('a');
}

void attach_between_pauses() {
  kobalt_client* client = nullptr;
  kobalt_volume* volume = nullptr;
  KOBALT_CHECK(kobalt_create_client(nullptr, "application", &client) == 0);
  KOBALT_CHECK(kobalt_submit_attach(client, "disk", 0, &volume, nullptr) == 0);
  kobalt_completion completion{};
  do {
    ::usleep(1'100'000);
  } while (kobalt_wait_completions(client, &completion, 1, 0) == 0);
  KOBALT_CHECK(completion.status == 0);
  kobalt_destroy_client(client);
}

/// The test pauses a server before it writes to standard input.
void detach_during_drain() {
  Application application;
  KOBALT_CHECK(std::puts("attached") >= 0 && std::fflush(stdout) == 0 && std::getchar() != EOF);
  application.write_block('a');
  KOBALT_CHECK(kobalt_submit_drain(application.volume, &application) == 0);
  KOBALT_CHECK(kobalt_submit_detach(application.volume, nullptr) == 0);
  kobalt_completion completion{};
  KOBALT_CHECK(kobalt_wait_completions(application.client, &completion, 1, -1) == 1);
  KOBALT_CHECK(completion.user_data == &application && completion.status == 0);
  KOBALT_CHECK(application.wait_for_completion() == 0);
}

}  // namespace

int main(int argc, char** argv) {
  const std::map<std::string, void (*)()> scenarios{
      {"fork", use_client_in_child},          {"drain", detach_during_drain},
      {"exit", use_library_in_exit_handler},  {"poll", attach_between_pauses},
      {"writes", exhaust_memory_with_writes}, {"reads", exhaust_memory_with_reads}};
  KOBALT_CHECK(argc == 2);
  scenarios.at(argv[1])();
}
