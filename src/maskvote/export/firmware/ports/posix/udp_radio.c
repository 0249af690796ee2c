#include "posix_board.h"

#include <netdb.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

static struct addrinfo *resolve_address(const char *host, uint16_t port)
{
    const struct addrinfo hints = {.ai_socktype = SOCK_DGRAM};
    struct addrinfo *addresses;
    char service[8];
    snprintf(service, sizeof service, "%u", port);
    const int error = getaddrinfo(host, service, &hints, &addresses);
    if (error)
        fprintf(stderr, "cannot resolve %s: %s\n", host, gai_strerror(error));
    return error ? NULL : addresses;
}

/* The socket keeps its port, so a late reply still arrives if the gateway has one address. */
static void connect_next_address(gateway_socket *connection, const maskvote_gateway *gateway)
{
    struct addrinfo *addresses = resolve_address(gateway->host, gateway->port), *address = addresses;
    if (!addresses)
        return;
    for (unsigned index = 0; index < connection->address_index && address->ai_next; index++)
        address = address->ai_next;
    connection->address_index = address->ai_next ? connection->address_index + 1 : 0;
    if (connection->descriptor < 0 || connection->family != address->ai_family) {
        if (connection->descriptor >= 0)
            close(connection->descriptor);
        connection->family = address->ai_family;
        connection->descriptor = socket(address->ai_family, SOCK_DGRAM, 0);
    }
    if (connect(connection->descriptor, address->ai_addr, address->ai_addrlen))
        perror(gateway->host);
    freeaddrinfo(addresses);
}

void send_datagram(void *context, const maskvote_gateway *gateway, const uint8_t *data, size_t size_bytes)
{
    gateway_socket *connection = &((posix_board *)context)->sockets[gateway->slot];
    if (!connection->is_answered)
        connect_next_address(connection, gateway);
    connection->is_answered = false;
    send(connection->descriptor, data, size_bytes, 0);
}

/* poll ignores a negative `descriptor`, and just waits. */
static size_t read_socket(int descriptor, uint8_t *data, size_t capacity_bytes, uint32_t timeout_ms)
{
    struct pollfd request = {.fd = descriptor, .events = POLLIN};
    struct iovec buffer = {data, capacity_bytes};
    struct msghdr message = {.msg_iov = &buffer, .msg_iovlen = 1};
    if (poll(&request, 1, timeout_ms < INT32_MAX ? (int)timeout_ms : INT32_MAX) <= 0)
        return 0;
    const ssize_t size_bytes = recvmsg(descriptor, &message, MSG_DONTWAIT);
    return size_bytes < 0 || message.msg_flags & MSG_TRUNC ? 0 : (size_t)size_bytes;
}

size_t receive_datagram(void *context, const maskvote_gateway *gateway, uint8_t *data, size_t capacity_bytes,
                        uint32_t timeout_ms)
{
    gateway_socket *connection = &((posix_board *)context)->sockets[gateway->slot];
    const size_t size_bytes = read_socket(connection->descriptor, data, capacity_bytes, timeout_ms);
    connection->is_answered |= size_bytes > 0;
    return size_bytes;
}

static bool join_group(int descriptor, const struct sockaddr *address)
{
    if (address->sa_family == AF_INET6) {
        const struct sockaddr_in6 *group = (const struct sockaddr_in6 *)address;
        const struct ipv6_mreq membership = {group->sin6_addr, group->sin6_scope_id};
        return !setsockopt(descriptor, IPPROTO_IPV6, IPV6_JOIN_GROUP, &membership, sizeof membership);
    }
    const struct ip_mreq membership = {.imr_multiaddr = ((const struct sockaddr_in *)address)->sin_addr};
    return !IN_MULTICAST(ntohl(membership.imr_multiaddr.s_addr)) ||
           !setsockopt(descriptor, IPPROTO_IP, IP_ADD_MEMBERSHIP, &membership, sizeof membership);
}

void close_broadcast_socket(posix_board *board)
{
    if (board->broadcast_descriptor >= 0)
        close(board->broadcast_descriptor);
    board->broadcast_descriptor = -1;
}

size_t receive_broadcast(void *context, const maskvote_gateway *gateway, uint8_t *data, size_t capacity_bytes,
                         uint32_t timeout_ms)
{
    posix_board *board = context;
    struct addrinfo *address;
    if (board->broadcast_descriptor < 0 &&
        (address = resolve_address(gateway->broadcast_host, gateway->broadcast_port))) {
        const int descriptor = board->broadcast_descriptor = socket(address->ai_family, SOCK_DGRAM, 0), is_enabled = 1;
        if (setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof is_enabled) ||
            bind(descriptor, address->ai_addr, address->ai_addrlen) || !join_group(descriptor, address->ai_addr)) {
            perror(gateway->broadcast_host);
            close_broadcast_socket(board);
        }
        freeaddrinfo(address);
    }
    return read_socket(board->broadcast_descriptor, data, capacity_bytes, timeout_ms);
}
